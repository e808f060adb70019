# A node that missed the end of a take stalled recorders of the next

## Found by

A model that tested an earlier fix to how recorders wait, on real processes.

## How it showed

One node was down while a take ended. The machine was switched off, and the camera's next take was on another. Recorders stood still for 5 minutes.

## Cause

The node recalled the first machine from its disk, and called it displaced. Stores passed on goodbyes, but not releases. A node that had been cut off did the same.

## Fix

Each survey lists the tenures that a store holds open for agents that it does not hear, and the answer says which of them were released.

## Test

`MissedRelease`, for a node that was down and one that was cut off.

## What was tried

Telling a starting node once, with the other tenants, was dropped on paper, since it misses a node that was only cut off.

## Cost

Two appended lists in surveys, which are usually empty. Releases are remembered only in memory, 64 for each camera, so the wait returns if both other nodes restart before the third is back.
