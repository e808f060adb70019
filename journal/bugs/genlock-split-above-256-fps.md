# Genlocked exposures split for good beside a camera of over 256 fps

## Found by
A model that tested time.

## How it showed
A 60 fps and a 360 fps camera were declared genlocked. 1,416 of their 1,467 common exposures left in two groups, with no fault. Whether it happened was drawn at each start.

## Cause
Families shared instants only for ticks of up to 256 fps, so only every second tick of the fast camera could join another family's. Which half that was depended on the frame that the conductor had sampled.

## Fix
A family shares all the ticks of its fastest camera.

## Test
`FastCameras`, for seven rates from 300 to 1,800 fps.

## What was tried
Nothing else. Choosing the right half would need the house signal's phase, which the conductor only infers.

## Cost
None for a show without such a camera.
