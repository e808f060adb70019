# An agent with under 4 GB of disk free spooled nothing

## Found by

A model that read the manual for limits that had been written in place of fixes.

## How it showed

An agent with 500 MB free was cut off for 8 s and killed. All of its backlog was lost, though that was under 1 MB.

## Cause

A spool starts with no segment, and grew by the ring's rule, which leaves 4 GB to the machine's other work. A ring that cannot grow only has a shorter history, but a spool holds the only copy.

## Fix

A spool leaves 4 GB, or a quarter of its own size and the free space together if that is less. The sum does not change as it grows, so the limit does not move.

## Test

`DiskSize.ASpoolGrowsOnANearlyFullDiskAndARingDoesNot`.

## What was tried

Only on paper: a share of the free space alone is taken anew at each step, and so would fill the disk.

## Cost

In a long cut, a disk with under 16 GB free can be left with less than 4 GB. One with under 45 MB still has no room for a segment, and status says so.
