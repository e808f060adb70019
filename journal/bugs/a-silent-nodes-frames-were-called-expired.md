# Frames that a silent node still had were called expired

## Found by

The simulator, once the lane let a node take a few frames in the 0.14 s between its restart and a partition.

## How it showed

A complete output gave up acknowledged frames as `expired` 5 s after their capture, in 9 of 150 seeds of one scenario.

## Cause

A backlog flooded the other ring, which could not grow, and overwrote its copies. With one member silent, a reader called whatever lay below any ring's horizon expired. That assumes that rings turn together.

## Fix

If older frames of the same run are still held, or still to come, the copy went out of turn. While a member is silent, such frames are `unavailable`, so readers wait for it.

## Test

The scenario `backlog-overwrites-what-a-silent-node-has`.

## What was tried

Only this. Calling nothing expired while a member is silent would stall every reader at the end of the history, for as long as a node is dead.

## Cost

If the silent node has lost them too, a reader spends its patience before it says so.
