# Pictures at the edges of a long still are misplaced or withheld

## Found by
A model that tested the fixes of stills.

## How it showed
With B-frames, up to four pictures before a still of 11 s shared one timecode, in five stills of eight. A lone picture between two stills of 10 s was saved 8 s late and `unsynced`, so live outputs lacked it and the rest of its GOP.

## Cause
[The B-frames](b-frames-before-a-long-still-are-out-of-order.md) have their own note. After 8 s of silence `ingest` opens a new demuxer. libavformat gives nothing until some seven packets have shown it their size, and a small picture with its tables is fewer. So that picture left only at the next silence.

## What was tried
Reading had blamed the smoother, for forgetting its last time at a flush, and the plan was to send a lone picture after a second as `assumed`. A test of `PictureTrack` alone passed with no change, so both were wrong.

## Fix
Each new demuxer first reads sixteen null packets.

## Test
`TsReader.PassesOnASmallFirstPictureWithoutWaitingForMore`.

## Cost
None.
