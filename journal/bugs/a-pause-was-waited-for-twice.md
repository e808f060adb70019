# Ctrl-C failed just after one encoder hung

## Found by
A model that tested the changes to recordings.

## How it showed
`record` was stopped 0.3 s after an encoder. It exited with 2 after 15 s, and the other camera's file ended early.

## Cause
A recorder goes on when a camera has been quiet for 10 s. But after those same 10 s `ingest` hands over the frames that it held, which began the wait again.

## Fix
The 10 s count from the last frame's capture, with a second of quiet after its arrival.

## Test
`OwedFrames.FramesThatComeLateInAPauseDoNotBeginItAgain`.

## What was tried
Handing those frames over sooner would cut a bundle of B-frames at every short stall. A longer limit for Ctrl-C would only have hidden the wait.

## Cost
None.
