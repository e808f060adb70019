# An old disk made the time jump in mid-show, and shut out that day's frames

## Found by
A model that tested the operator's tools.

## How it showed
The rings were cleared between two days, so the second began in era 1. One node then came up with the first day's ring, which had a higher era. The time jumped, and a running recorder got `unsynced` gaps for 349 frames.

## Cause
Any higher era voided the running time. The loss had a second cause, which also spoiled every later replay. The old disk brought yesterday's skip into the view.
That skip forbids all frames of lower eras after it, and today's were of era 1.

## Fix
The day's map notes each **fresh start**, where the cluster began with no memory. A skip judges only the frames on its own side of one.
Beacons say until when the highest era was used. If that is before the fresh start, the conductor branches, and the time runs on.
If others used a higher era after that start, the conductor jumps as before, and the start no longer counts as fresh.

## Test
`Blackout.ADiskFromBeforeTheRingsWereCleared…` also replays both days, before and after another restart.

## What was tried
These were weighed on paper. A branch alone leaves the skip, and so the loss. Dropping the old skip turns yesterday's frames into gaps, also when one backup is restored on purpose and its node starts last.

## Cost
The two days are put in order by the wall clock at the fresh start, since nothing else links them.
