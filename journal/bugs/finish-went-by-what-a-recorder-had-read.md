# `finish` went by what a recorder had read

## Found by
A model that tested the operator's tools.

## How it showed
`record` was started again and again on a full disk. Each process read to the present before its first write failed, and `finish` said safe.

## Cause
An output reported the last group that it had handed over.

## Fix
`record` tells its output after each checkpoint, and that place is what status hears.

## Test
`test_finish_waits_for_a_recorder_that_reads_to_the_end_and_cannot_write`, which failed before the fix.

## What was tried
The test first took any line in the recorder's log for a full disk, and so ended its show while there was still room.

## Cost
Status shows a recording up to a second further behind, so it takes 7 s for the usual, where it took 6.
