# A fast refill overwrote its own copies

## Problem

Once repair was no longer held to 300 MB/s, 5 of the 30 cases of `KeepsTheHistoryOfRingsThatGrow` lost up to 2,488 frames of the history's oldest part, as nodes were replaced in turn.

## Cause

This was read from the code, and not traced. A new ring grows for a copy only if the segment that it would overwrite is younger than the usual history of 2 minutes.
Each peer sends its newest frames first, but peers begin up to a second apart. A fast one now reached its oldest frames before the other began, so the other's copies overwrote those, though the disk had room.

## Fix

A ring that can grow does so rather than overwrite a segment of copies with further copies. Peers send nothing from before their own horizon, so it grows no further than their history.
