# A cluster's only seat said ready after a wipe, while its member was away

## Found by

A model that explored shows in simulation.

## How it showed

One seat had one added node, which was paused. The seat got an empty disk, and answered `/readyz` with 200 after a second. That tells an operator that the other node, with the only copies, may be wiped too.

## Cause

A node that knows no past waits until it has met every member. The seat had forgotten its member with its disk, so it had met them all.

## Fix

Such a node must also have met some other node. Until then it is `catching_up`, carries a show, and status says to start or add one.

## Test

The scenario `only-seat-is-wiped-while-its-member-is-away`. About half of 300 seeds failed before the fix, and none after it.

## What was tried

The fix was left out at first, since a program that waits for `/readyz` of a new cluster of one node then waits for ever. But one node cannot save a frame, whether it is new or wiped, so "ready" was never true of it. Such a program can wait for `/healthz`.

The rest was only on paper. An agent could tell the seat of the members that it last saw, but between shows none runs. Nothing else tells this seat from a new one.

## Cost

A new cluster of one node is not ready until a second has joined. One that is upgraded stays ready. If every seat and every node that answers was wiped, an added node that is away is still forgotten.
