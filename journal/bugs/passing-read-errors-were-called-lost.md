# Read errors that passed made a recorder call saved frames `lost`

## Found by
A model that tested the core.

## How it showed
Reads failed for 4 s on both of a camera's nodes. A recorder that was a few seconds behind got `lost` gaps for about 380 frames, which a replay then gave.

## Cause
A store answers a failed read with "gone", though it keeps the entry. It also went on answering the reader's poll, so both holders seemed to have said that they lacked it.

## Fix
It still says "gone", so that the reader turns to the other copy at once. But it answers no further credit until its disk has read something again, and then offers those entries anew. The reader waits for it as for a paused node.

## Test
`PassingReadErrors.OnEveryDiskCostARecorderThatIsBehindNothing`. `DeadDisk.DoesNotHoldUpARecorderThatIsBehind` guards the other side.

## What was tried
Withholding answers only while the disk is known to be unreadable was considered. That is known only after a probe, and the reader decides within 50 ms.

## Cost
To a recorder that has met its errors, a node with a dead disk counts as absent.
