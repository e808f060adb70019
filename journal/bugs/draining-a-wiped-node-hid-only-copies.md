# Draining a wiped node hid that an absent one had only copies

## Found by
A model that tested the operator's tools.

## How it showed
Two of four nodes failed. One was started empty and drained while the other was away. `finish` said safe with 916 frames only on the absent disk, and a replay did not wait for them.

## Cause
Only the wiped node tells the others that a disk was lost, and it left before it had caught up.

## Fix
It does not leave until then, and `drain` refuses, naming the absent node.

## Test
`NodeReports.AWipedNodeDoesNotLeaveWhileAnAbsentOneMayHaveOnlyCopies`, which failed before the fix.

## What was tried
The first fix left `finish` blind while such a node was draining, since that state hid its catching up. A model that tested it found that. `Finish.WaitsForAnAbsentNodeWhileAWipedOneDrains` has it.

## Cost
To retire two dead nodes, both must be started empty first.
