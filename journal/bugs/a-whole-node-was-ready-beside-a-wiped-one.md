# A whole node was ready while a wiped one still waited for its frames

## Found by
A model that tested the operator's tools.

## How it showed
After a power loss one disk was empty, and another node took over 10 s to read its ring. The third node's `/readyz` was 200, though over a third of the acknowledged frames had one copy.

## Cause
A node that had lost nothing did without a member that was mute or absent. It asked only whether its own disk had lost anything, but `/readyz` speaks of every frame. The first report blamed the 10 s. The same happened at once when that member was down.

## Fix
Peers already said whether they lack their past. While one that is up says so, a starting node does without nobody. Its readers do not wait for that.

## Test
`DiskFaultsTest.AWholeNodeIsNotReadyWhileAWipedOneWaitsForASlowRing` and `NorWhileAWipedOneWaitsForAnAbsentNode`. Both failed before the fix.

## What was tried
On paper: a member could say that it is still making progress with its ring. That leaves the case of the absent one, and needs a new field.

`AddedNodesAreRememberedThroughABlackout` waited for just this false "ready" before it looked at the members. It now expects the node to be ready only once the added one is back.

## Cost
While a wiped node waits for one that is down, no node that restarts becomes ready.
