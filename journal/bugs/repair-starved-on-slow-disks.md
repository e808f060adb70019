# Repair starved on disks that were slow to sync

## Found by

A model that ran the check from outside on slow machines.

## How it showed

With syncs of 120 ms, repair ran at 1.5 MB/s. One disk was rolled back and another wiped 33 s later, and 3,377 saved frames were on no node.

## Cause

Three rules took a slow answer for a lack of room.

- The store refused copies whenever a write had waited 150 ms, which on such a disk is most of the time.
- The sender halved its window at each refusal, and whenever a receipt was 12 ms late, as it is from a node that waits for a core.
- Copies are written only when the disk is idle. A heavy show's batches of 4 MiB followed each other without a pause, each with its own sync.

## Fix

- The store takes copies by the bytes that are queued, while the disk keeps up with the show. New frames still wait for one batch of copies at most.
- A late receipt shrinks the window only if bytes are still on their way.
- While copies wait, the show's next batch goes early only if it is as large as theirs.

Seconds until a wiped node is ready, in virtual time:

| Sync, read, show, to copy | Before | Store's rule and no halving at refusals | All three |
| --- | --- | --- | --- |
| 120 ms, 30 ms, 10 MB/s, 200 MB | over 60 | 14 | 14 |
| 300 ms, 0, 10 MB/s, 200 MB | over 60 | 17 | 16 |
| 120 ms, 0, 50 MB/s, 600 MB | over 60 | over 60 | 41 |
| 1 ms, 30 ms, 50 MB/s, 600 MB; each node runs half of the time | not run | 45 | 14 |

## What failed

- Going by TCP's round trip alone let 89 ms queue in the sender's socket, and going by the oldest undelivered byte alone 41 ms. The test allows 40.
- Letting only full batches of 16 MiB go early refilled in 32 s, but a disk that the show filled to 90% was then called too slow. Saving comes first.

## Test

`RepairShare.*`. With real processes and syncs of 120 ms, `scripts/conformance --seed 61007 disks` left no frame on no node, in one run. It still reported frames with one copy in two runs of three, since its audit came 13 s after the last wipe, and such a disk takes about 30 MB/s of copies. The part allows 30 s for repair, so it now waits that long at most for the wiped node to be ready, and fails if it is not.

## Cost

Five more lines, and no state or duration. While a slow disk is refilled, acknowledgements take about one sync longer, and one that takes 160 ms can be called too slow for the show meanwhile.
