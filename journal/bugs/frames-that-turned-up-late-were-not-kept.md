# Frames that turned up after their recording had ended were not kept

## Found by
Models that tested recordings and upkeep, and followed up a review of the design.

## How it showed
A stalled encoder's frames, and an unknown machine's take, were overwritten while `finish` asked for a second run. The backlog of a machine that had been given up was called lost for good while the nodes had it.

## Cause
Nodes ignored complete holds, and took a recorder's `lost` as final. `finish` stretched that loss over all that was saved since.

## Fix
Nodes honour complete holds. One that lacks nothing sleeps until entries of its time are saved. One function, `owed`, says for nodes, repair and `finish` what a hold lacks, and `lost` or `expired` frames are owed again once a node has them.

## Test
`Holds.ACompleteHoldKeepsOnlyWhatTurnsUpFromItsTime`, `Holds.FramesThatWereCalledLostAreOwedAgainOnceTheyAreSaved` and `Finish.TheBacklogOfAMachineThatWasGivenUpIsOwedAgainWhenItReturns`.

## Cost
Rings grow for such a recording until it is repeated or given up.
