# A rewind fell short after many restarts of all nodes

## Found by

A model that tested replays.

## How it showed

After 22 restarts of all nodes, a rewind across them began late, and named no gap.

## Cause

Cluster time jumps at each such restart. A rewind took the jumps from the list of skips, which has room for 16.

## Fix

Each jump also begins a line of the time of day, and those are kept for as long as their frames. A rewind takes the length of an unlisted jump from the times of day on its two sides.

## Test

`TimeOfDay.ARewindCountsTheJumpsThatTheListOfSkipsHasNoRoomFor`.

## What was tried

A longer list was rejected: every batch on disk repeats it, and it would only move the limit.

## Cost

None. Beyond the 16 listed jumps, a rewind is only as exact as the nodes' time of day.
