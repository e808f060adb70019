# Guessed times put a bundle's pictures out of order in a file

## Found by
A new test of open GOPs, in one run of ten on a busy machine.

## How it showed
ffmpeg complained of stamps that ran backwards, in the first second of a recording.

## Cause
Frames with guessed times can share a slot, and have hardly any lead of the DTS. A reference's DTS then pushed its B-frames past it.

## Fix
A DTS leads by at least the frames that are shown before it, and a crowded PTS leaves room for their DTSs.

## Test
`TrackClock.ABundleKeepsItsOrderWhateverItsSlots`.

## What was tried
Leaving that room always moved pictures by more ticks than they need.

## Cost
None.
