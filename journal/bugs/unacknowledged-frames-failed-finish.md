# Unacknowledged frames failed `finish`

## Found by

Models that tested recorders, and the check from outside.

## How it showed

One node was down, and an agent crashed. A few of its last frames turned up later, from its kernel's resends or the absent node's disk. A complete output called them `late`, and `finish` failed for good. With all nodes up they are `source_ended`.

## Cause

One silent member can hide no acknowledged frame, so the output goes past a dead run's unknown end. But it keeps that run open, and counted whatever came then as a loss.

## Fix

The output remembers where it went past the run on those grounds. A frame from there on that can no longer join its group is `source_ended`. With `keep_unaligned` it is still given.

## Test

The two cases of `DeadAgent`.

## Cost

Five more lines and one number for each run, and no duration. At first cursors lacked that number, so an output that resumed just then still said `late`. They now have it, at 8 bytes a run.
