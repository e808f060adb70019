# After a gap, both plugins showed damaged pictures as live

## Found by
A model that tested the connectors.

## How it showed
With HEVC's open GOPs, about 130 of 1,750 pictures were predicted from one from before the gap. With intra refresh, 59 half-made pictures followed each gap.

## Cause
The decoder was not told of the gap, so it kept its old pictures. And the plugins take each picture straight from the decoder's buffer, past libavcodec's own wait for a refresh.

## Fix
At a keyframe that does not follow the last frame, the decoder is flushed. Its leading pictures, and those before its recovery point, are decoded but not shown.

## Test
`PicturesAfterAGap.*`.

## What was tried
`serve` rewrites such a keyframe, since it cannot reach its readers' decoders. The plugins own theirs, so one call does it.
With only that, one real run in three still began with 50 damaged pictures. A recovery point whose `frame_num` is zero was not decoded, so it is now sent twice. The first test had missed this, since its noise was all coded as intra.

## Cost
With intra refresh, a camera comes on one refresh later.
