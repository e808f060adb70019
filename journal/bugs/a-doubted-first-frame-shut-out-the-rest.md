# One doubted first frame shut out 10 s of good ones

## Found by
A test of takes, which failed in one run of three on a busy machine.

## How it showed
A camera began while its agent was paused. Its frames were all `unsynced`, and placed up to 10 s late, past the end of their take.

## Cause
A starting encoder's first stamp is often late, so it is doubted. The agent placed it 2.1 s before it had read it, and instants never go back.

## Fix
A guess is no later than the first believed frame that waits behind it. A run's doubted first frames wait up to 200 ms for one.

## Test
`IntakeTest.DoubtedFirstFramesThatComeLongAfterTheirCaptureCostNoLaterFrames`.

## What was tried
Believing every hint would put a camera with no usable stamps 8 s early, which is where `ingest` places those. Allowing for the agent's own pause would miss one of `ingest`.
Counting back from the believed frame by the camera's period still placed frames seconds late, since a starved start can pass for over 120 fps (`DoubtedFirstFramesKeepTheirTimesThoughTheRateIsTooHigh`).

## Cost
None.
