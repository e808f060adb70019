# Frames of an era that no disk remembered got a time of day that was 10 s late

## Found by
A model that checked the time of day of every released frame in simulated shows.

## How it showed
Two nodes lost power in turn. One began an era, and 0.1 s later came back with an old disk. A recorder then released a second of that era's frames with a time of day 10 s after their capture.

## Cause
The era's line of the time of day was on no disk, so the line before it dated the frames, across a jump.

## Fix
The view lists the jump into such an era, at least as a stand-in, and the jump out of it. Where no line belongs between the two, a frame is dated from the next line, by the length of the second jump.
A running agent has usually measured that. If none has, the usual 10 s give the latest time that is possible, and the earlier of the two answers is taken.

## Test
The scenario `no-disk-keeps-an-eras-time-of-day`, and `TimeOfDay.AnEraWhoseLineIsLost…`. Of the scenario's first 100 seeds, 11 had a wrong time of day, and now none of 150 has.

## What was tried
Only on paper: agents could hand the lost line back. That races with their frames, and helps only while an agent runs, which is when the jump is measured too.

If every agent also stopped before the next era, and the outage was long, nothing then knew the time of day of those frames. That no longer shows: with two lost eras, `DatesAcrossJumps` was right for 50 outages of 4 to 78 s.

## Cost
None.
