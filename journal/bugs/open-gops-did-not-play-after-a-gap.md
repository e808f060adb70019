# With open GOPs, recorded pictures after a gap did not play

## Found by
A model that tested the clients.

## How it showed
After three restarts of an agent, ffmpeg dropped 38 pictures of an HEVC file and 21 of an H.264 one, and the HEVC picture stepped back 72 times.

## Cause
The file went on at a keyframe that does not reset a decoder. Its order counts were read against those from before the gap.

## Fix
In HEVC that keyframe is marked as a broken link, as the router does at a cut. H.264 has no such mark, so a stream that reorders its pictures goes on in a new file.
`serve` and the router mark HEVC in the same way. A stream cannot start a new file, so there H.264 [has its order counts moved](a-served-open-gop-lost-its-order.md).

## Test
`CameraFileWriter.ADecoderIsNotMisledByAnOpenGopAfterAGap` and `TsBatcher.AnOpenHevcKeyframeAfterAGapIsABrokenLink`.

## What was tried
Making the H.264 keyframe an IDR would mean renumbering every picture up to the next true one.

## Cost
H.264 with open GOPs gets a file for each gap.
