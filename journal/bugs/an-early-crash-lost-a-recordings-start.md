# A recorder that died in its first seconds started afresh

## Found by
A model that tested the media commands.

## How it showed
`record` was killed after 3 s, and repeated 5 s later. 193 of 406 pictures were in no file, `gaps.csv` was empty, and it exited with 0.

## Cause
The start was saved with the first group. That comes after 4.5 s, since the output waits for sound that may not exist.

## Fix
The start is taken from the output's cursor as soon as it has the cluster's time, and is synced with its folder.

## Test
`test_a_recorder_that_dies_before_its_first_group_keeps_its_start`.

## What was tried
A recorder that never reaches the cluster [needs another clock](a-recorder-without-the-time-forgot-its-start.md).

## Cost
Two more syncs at each start.
