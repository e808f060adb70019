# Nodes that were wiped together said ready while the one with the only copies was down

## Found by

A model that read the journal for limits that had been written in place of fixes.

## How it showed

With c down, a and b got empty disks. Both answered `/readyz` with 200, which tells an operator that c may be wiped too.

## Cause

A node learns of its loss from peers that remember its old disk. These two remembered nothing, and took the cluster for a new one.

## Fix

A node that starts with no facts notes that it knows no past, and says so to others. It is not ready until it has heard every member, or one that does know the past. Status names the member that it waits for.

## Test

`DiskFaultsTest.NodesThatWereWipedTogetherWaitForTheOneThatIsDown`, and `SuchNodesCarryAShowMeanwhileAndAreReadyOnceThatOneIsReplaced`.

## What was tried

Only on paper. Nothing on these nodes can tell their case from a new cluster with a seat yet to start, so both must wait. Having readers wait too would hold up the recorders of such a new cluster.

## Cost

A new cluster is ready only once every seat has started. Until then it carries a show, and `finish` needs `--without` for the missing seat. The facts and CatchUpAnswer each have an appended field.
