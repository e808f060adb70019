# An added node was forgotten when every seat lost its disk

## Found by

A model that tested the operator's tools.

## How it showed

Every seat was wiped while an added node was down. The seats said ready, though that node may have held the only copies of frames.

## Cause

Only the nodes' disks listed the members.

## Fix

A running agent still has the last view. It gives its members to a node that has seen no election, and that node takes them if its disk lists none. It is then the best informed, so the first conductor has them. A key for only some cameras is not believed.

## Test

`DiskFaultsTest.AnAgentRemembersThemThroughALossOfEverySeatsDisk`, `DiskFaultsTest.AGuestsAgentCannotMakeThemUp` and `RecalledMembers.*`. `DiskFaultsTest.DISABLED_TheyAreRememberedThoughNoAgentRuns` shows what is left.

## What was tried

The members first went in clock probes. That passed in virtual time and failed on real processes, since a datagram does not say which cameras its key covers.

If no such agent reaches a seat before the first election, the seats are the twins of a new cluster. We did not keep the members in the agent's data folder, since a later, smaller cluster at the same addresses would then wait for nodes that are long gone.

## Cost

To wipe a cluster and go on with fewer nodes, stop its agents first. Otherwise it carries a show, but is not ready until the others are back or retired. There is a new message, which earlier releases skip.
