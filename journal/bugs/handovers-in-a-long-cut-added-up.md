# Handovers in a long cut left its middle unsynced

## Found by

A model that tested clocks.

## How it showed

The conductor was restarted nine times while a machine was cut off for 135 s. 50 s of its frames were saved as `unsynced`, though no clock had moved by 0.01 ms.

## Cause

The machine knew only the sum of what the handovers may have done: 1.2 ms and 122 ppm, which makes 5.7 ms in the middle.

## Fix

Each node keeps ten minutes of cluster time over its own clock. A machine that returns from a cut with handovers asks every node how straight that was, and uses the answer where it is less than the sum.
The fix after the cut must then fall where coasting predicted with no allowance for a change of rate, so a crystal that wandered is still caught.

## What was tried

On paper, the times of the handovers would halve the sum, to 3.1 ms, where 2.4 fit.

If every node restarts, pauses or loses touch in the cut, none can answer. Joining two nodes' records needs their clocks' rates, which an overlap of 24 s gives to 8 ppm, no better than a handover does. Those frames stay `unsynced`.
In five simulated shows with eight kills, pauses and cuts of the conductor, that happened once with three nodes, and never with five. On simulated cloud hosts the fix gained nothing.

## Test

`LongCut.NorDoNineRestartsOfTheConductorThatAnotherNodeHasSeen`, `LongCut.NorDoesOneWhoseWanderTheHandoversCouldHide` and `Bend.*`. `LongCut.DISABLED_NorDoNineThatNoNodeHasRunThrough` shows what is left.

## Cost

150 kB on each node. A probe and its reply can each have an appended field, which earlier releases ignore.
