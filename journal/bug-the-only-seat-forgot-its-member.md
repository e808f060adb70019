# A cluster's only seat said ready after a wipe, while its member was away

## Found by

A model that explored shows in simulation.

## How it showed

One seat had one added node, which was paused. The seat got an empty disk, and answered `/readyz` with 200 after a second. That tells an operator that the other node, with the only copies, may be wiped too.

## Cause

A node that knows no past waits until it has met every member. The seat had forgotten its member with its disk, so it had met them all.

## Fix

None. It is open.

## Test

`lone_seat_is_ready_without_its_member`, which is expected to fail.

## What was tried

This was built, and cured it: Such a node must also have met some other node. Until then it is `catching_up`, carries a show, and status says to start or add one.
It was left out, since a program that waits for `/readyz` of a cluster of one node would then wait for ever.

The rest was only on paper. An agent could tell the seat of the members that it last saw, but between shows none runs. Nothing else tells this seat from a new one.

## Cost

Of the fix that was left out: A new cluster of one node is not ready until a second has joined. One that is upgraded stays ready. If every seat and every node that answers was wiped, an added node that is away is still forgotten.
