# `record` failed after Ctrl-C, though the silent machine had come back

## Found by

A model that tested an earlier fix to how recorders wait, on real processes.

## How it showed

The link returned 10.7 s after Ctrl-C. `record` wrote the pictures, waited out its 15 s, and exited with 2.

## Cause

An output that passed a silent machine remembered so for good.

## Fix

It counts only while that camera's log has not reached the recording's end. If the take ended sooner, it counts until the machine has been heard for 5 s and its last run is given.

## Test

`PassedMachine`: the take goes on, ends in the cut, or is followed by another in the cut.

## What was tried

Clearing the flag as soon as the machine is heard was dropped on paper. Its backlog, or a take that began in the cut, may not have been told of yet.

## Cost

None. If the take ended in the cut, a machine that returns in the last 5 s still gives exit 2, and the command can be repeated.
