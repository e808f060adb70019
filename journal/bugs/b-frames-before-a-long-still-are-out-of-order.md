# B-frames before a long still are out of order

## Found by
A model that tested the fixes of stills. See also [the edges of a long still](the-edges-of-a-long-still.md).

## How it showed
Before a still of 11 s, up to four pictures of a screen with B-frames shared one timecode, in five stills of eight.

## Cause
At a long silence `ingest` sends all that it holds, and ends its run. That can be half a bundle: a P-frame whose B-frames are still in the encoder. They begin the next run, but are shown before that P-frame. In the rig of `held_still_test.cpp`, two of four positions of the still gave a run with two or three pictures from before the last run's end.

## What was tried
`PictureTrack::note_silence` left the bundler unflushed if the stream reorders and its waiting stamps had a hole of over 1.5 periods. A run that continued kept that bundler. Any other flush opened a run to send what was kept.

Eight screens with x264 and three B-frames, each still at another place in the pattern, on real processes, one run of each:

| | As it is | With the attempt |
| --- | --- | --- |
| Pictures that share another's timecode, when the screen moves again | 0, 0, 3, 2, 1, 0, 3, 2 | none |
| Pictures not in the file, when `record` is stopped 15 s into the still | 10 in each | 10, 10, 12, 12, 13, 10, 15, 12 |

The ten are those that never left the encoder. So the attempt cures the order, which confirms the cause. But two to five pictures that `ingest` had received were missing from five recordings of eight, and `record` exited with 0. That is lost data for a wrong answer, and it takes only plain use.

`ingest` cannot tell a still from a hung encoder, and does not know when a recording stops. Keeping back only the last bundle would lose fewer pictures, and a limit on the wait would bring the bug back for longer stills. Stopping or killing `ingest` while it keeps pictures was not tested.

## Fix
`ingest` still sends the half bundle. `TrackClock` lets the first bundles of a run that begins with no keyframe keep their own times, if those lie between the last DTS and the last PTS. Negative composition offsets were expected to be needed, and are not: the flushed P-frame's DTS already leaves room for its B-frames.

## Test
`FileTimes.BFramesFromBeforeAStillKeepTheirPlaces`. No picture is kept back, so a recording that stops in the still has what it had.

## Cost
One flag, which is not stored. The agent cannot give these pictures instants before the P-frame's, so they join no group. They are seconds too late for a live output anyway, and a complete one [gives them to its decoder](b-frames-before-a-long-still-broke-their-gop.md).
