# A ring with a forgotten hold took no copies for its whole last quarter

## Found by

A model that tested holds.

## How it showed

A node died while a forgotten output had filled three quarters of the disks. New frames stayed on one disk, though hours of room were left.

## Cause

Copies waited whenever the held frames were within a quarter of the ring from being reused, however long that quarter would last.

## Fix

They wait only once under 2 minutes, an eighth of the ring or 512 MiB are left. Until then such a ring takes copies of the usual history, and never overwrites a held frame for one.

## Test

`TrailingRecorder.OneThatIsForgottenDoesNotHoldRepairUpWhileNearlyFullRingsHaveTimeLeft` and `RepairLeavesOneThatIsAwayAnEighthOfEachRing`.

## What was tried

The first version went by time alone. A model that tested it killed a node in a lull, when any room seems to last, and repair filled small rings to their last segment.

`forgotten_output_stops_repair` still fails, and no fix can pass it. Three rings that are nearly full hold half as much again as two can, so held frames must stay on one disk or be destroyed.
Keeping a third of each disk back for that would make a recording lose frames for certain, with room to spare.

`OneThatIsForgottenUntilTheRings…` allows three segments of single copies, and a review asked for none. Two full rings end at different times, so one has held frames that the other has no room for. None would mean deleting their last copy, or not counting it.
The test now also asks both rings for every frame after the later of their horizons.

## Cost

Those copies can take half of the last quarter, which a stopped recording would otherwise have had.
