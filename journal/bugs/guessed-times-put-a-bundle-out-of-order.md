# Guessed times put a bundle's pictures out of order in a file

## Found by
A new test of open GOPs, in one run of ten on a busy machine.

## How it showed
ffmpeg complained of stamps that ran backwards, in the first second of a recording.

## Cause
Frames with guessed times can share a slot, and have hardly any lead of the DTS. A reference's DTS then pushed its B-frames past it. The agent also took a reference for a bundle of its own, if its doubted stamp was within a period of the last.

## Fix
A DTS leads by at least the frames that are shown before it, and a crowded PTS leaves room for their DTSs. Doubted frames are bundled by DTS alone.

## Test
`TrackClock.ABundleKeepsItsOrderWhateverItsSlots` and `Bundler.DoubtedStampsThatCrowdTogetherDoNotSplitABundle`.

## What was tried
Leaving that room always moved pictures by more ticks than they need.

## Cost
None.
