# Sound broke a still's GOP at an agent's restart

## Found by
A model that tested the clients and connectors.

## How it showed
A screen with sound was still while its agent was restarted. Every picture had been confirmed, yet those after the still were not saved until the next keyframe.

## Cause
The publisher counted unconfirmed frames for all of its cameras together, and running sound always has one.

## Fix
It counts them for each camera, by name, since a closed camera's frames can still be on their way.

## Test
`ContinuingPublisherTest.ItDoesSoThoughAnotherCameraHadUnconfirmedFrames`, which failed before. On real processes, 340 of 340 pictures were recorded.

## Cost
None.
