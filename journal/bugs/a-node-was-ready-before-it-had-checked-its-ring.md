# A node was ready before it had checked its ring

## Found by

Two models: one that tested saving, and one that tested the operator's tools.

## How it showed

A node came back with damaged payloads, and was ready after 2.8 s. The next node was wiped, as the manual then allows, and a replay had 2,165 of 5,196 frames as `lost`.

## Cause

Whatever had a sound index was listed as a copy, and readiness did not wait for the background check. Nor did a node ask whether its own frames had second copies.

## Fix

Until the check ends, a node marks its list as unchecked. Peers do not count it, but still plan by it. The node is not ready until then, and until all that it found has a second copy.
Damage that is not in its last write shows that it has lost history, so it then waits for absent members too.

## Test

`DiskFaultsTest.ADamagedRingIsNotReadyUntilItIsCheckedAndMended`, `ADamagedRingWaitsForAnAbsentNodeThatMayHaveTheLastCopies` and `ARestartedNodeIsNotReadyWhileItHoldsOnlyCopies`.

## What was tried

Leaving unchecked frames off the list is simpler, but the peers would copy the whole ring again at each restart, over their own history. `AWholeRingIsNotCopiedAgainWhileItIsChecked` guards that.
The tests' first damage missed: a show's first 2 s are one batch, so the stretch that they searched for indexes had none.

## Cost

`/readyz`, `finish` and `drain` wait for the check, at no more than 300 MB or 85,000 frames a second. By arithmetic that is 15 s for a full ring of 4 GB, and 12 minutes for 200 GB. A wiped node has nothing to check.
A write that a power loss tore counts as damage at later starts, until it is overwritten. That matters only while a member is down.
