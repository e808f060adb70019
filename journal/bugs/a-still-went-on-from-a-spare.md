# A still went on from a spare's pictures

## Found by
A model that tested the fix for [silent stills](outputs-waited-for-a-keyframe-after-a-still.md).

## How it showed
A spare was tried under a screen's name during its still, and stopped. The screen's next 150 pictures were garbled at every output, with no gap.

## Cause
A run with no keyframe was taken to go on from whichever run came before.

## Fix
The agent remembers the run that each encoder closed. If the name has had a later one, it drops the frames up to the next keyframe.

## Test
`IntakeTest.AStillDoesNotGoOnFromAnotherEncodersRun`.

## What was tried
Having the encoder name that run would also cover an agent that restarts in the same still, but needs another field in the protocol.

## Cost
None.
