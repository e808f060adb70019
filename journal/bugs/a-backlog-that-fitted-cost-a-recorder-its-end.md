# A backlog that fitted in the rings cost a recorder its end

## Found by

A model that tested how recorders wait, on real processes. Exploring with blackouts found it too, in seeds 8100510 and 5000485.

## How it showed

With rings of 48 s, a machine with most of the show's bytes was cut off for 36 s. A waiting recorder got `late` for 1,322 frames, none of which was saved more than 23 s after its capture.

## Cause

A backlog was kept apart only once its own bytes had filled half a ring. Live frames came beside it at nearly the same rate, so by then the ring was about to overwrite the other cameras' frames from the cut, and the recorder moved on to save those.

## Fix

All that agents have sent since the backlog began now counts, and the backlog is kept apart once that is an eighth of the ring, the share that recorders treat as at risk.

## Test

The scenario `backlog-that-fits-drains-beside-live-frames`.

## What was tried

On cuts of 26, 30, 34 and 40 s, counting live frames with the old half still lost frames in three, a third in two, and a quarter or an eighth in one, the last only 108 where it had been 4,986.
Keeping every backlog apart lost none. It was not chosen, since it would send every short cut's frames through repair's slower lane.

## Cost

More of a large backlog stays for the history from its capture, and not for a whole lap. A cut of nearly the rings' length can still cost a recorder a few frames.
