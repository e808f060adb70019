# A node that was checking its ring counted as absent

## Found by
`scripts/conformance full --seed 61007`, with each read of a ring 30 ms slower.

## How it showed
For 15 s after a node had returned, replays called overwritten frames `unavailable`, where `expired` was true.

## Cause
A node says that it has lost nothing only once it has read its whole ring back, which takes that long on such a disk. A wiped one cannot say so until it has caught up. Until then, readers count it as silent, and a silent node may have kept what the others overwrote.
But this one has listed all that it holds. It only cannot say that it never had more.

## Fix
If all the silent members are of that kind, a replay calls frames from before the horizon `expired`.

Recorders still wait, as they did. For them `expired` gives frames up for good, and an operator may yet start that node on its right disk.

## Test
`Proof.SoIsOneThatANodeLacksWhileItStillChecksItsRing`.

## Cost
None.
