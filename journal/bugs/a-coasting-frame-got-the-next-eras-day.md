# A frame from a coasting machine got a time of day that was 10 s early

## Found by
A model that checked the time of day of every released frame in simulated shows.

## How it showed
The only seat came back with an old disk while cut off, and began an era. A recorder released frames that the machines went on timing by the old one, and from 5 s on their time of day was 10 s early.

## Cause
A line of the time of day reaches back over half of the time that was skipped before it. It took every instant there, whatever the frame's era.

## Fix
In that stretch, a frame of the earlier line's era, or of a branch of it, keeps that line.

## Test
`TimeOfDay.AFrameThatCoastedIntoTheSkippedTimeKeepsItsOwnErasLine`, and the scenario `machines-coast-past-an-old-conductor`, which was first taken for another bug.

## What was tried
Only on paper: going by the era past the next line's start too. A recorder's empty groups keep the era of its last frame, and would be misdated.

## Cost
None.
