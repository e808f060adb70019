# One short ring made a recorder give up frames that the other rings held

## Found by

A model that tested saving.

## How it showed

One ring of three was a quarter as long. After a cut of 25 s, a recorder called 865 frames `expired` that a replay then gave.

## Cause

It gave up as far as any store was about to overwrite. But a frame has two copies, and outlasts the first.

## Fix

If one ring holds under half as long as the next, recorders and agents go by the next, for up to 75 s. A recorder goes by the shortest again once some store has been away or catching up for 10 s, since a copy may then be the last.

## Test

`ShortRing.ARecorderWaitsWhileTheOtherRingsHoldItsFrames`.

## What was tried

The first attempt changed only the poll of the stores. The rule for a backlog that is coming in had its own maximum, and lost as much.
The second always went by the second ring. Equal rings fill unevenly, so a recorder that waited for a dead machine trailed on single copies, and lost 3,310 frames when a node then died.

## Cost

With such a ring, a recorder that waits for a cut depends on single copies. With two short rings, it still goes by the longer of those.
