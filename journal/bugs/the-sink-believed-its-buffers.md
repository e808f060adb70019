# framealignsink saved false keyframes, hid lost frames, and ended at one repeated stamp

## Found by
A model that tested the connectors.

## How it showed
- Behind `h264parse` or `x265enc`, any I-frame was saved as a keyframe, and 4 of 6 clips began with damaged pictures.
- With one RTP packet in 100 lost, 214 of 703 pictures were damaged, and no gap was given.
- A network camera with B-frames never went live.
- A wrong rate in the SPS lost half of a recording's pictures on a timeline.
- One buffer with no stamp ended the pipeline.

## Cause
The sink had its own, weaker copy of what `ingest` does. It took keyframes from a flag, the rate from the caps and a missing DTS from the PTS, and ignored DISCONT.

## Fix
Each buffer becomes a `Piece` for `ingest`'s own `PictureTrack` or `SoundFramer`. With `exact_stamps`, the retimer measures the rate but neither smooths nor judges the stamps. The pictures' own numbers show losses that no flag tells of, as after a leaky queue.
A depayloader marks a picture that has lost slices just as it marks one after a loss, so such a picture is a keyframe only if it has as many slices as every other had. A stamp is now compared with its arrival after `offset-ms` is taken off.

## Test
`Streams/SinkAndIngest.GiveTheSameKeyframesGapsOrderAndRate` and `Publication.*`.

## What was tried
`ingest` ends a bundle of B-frames by its DTS alone, since its stamps may be late. That would have held the sink's frames for up to two more periods, so exact stamps end a bundle by the period too.

## Cost
A camera's first four frames, or two below 10 fps, wait until they bear out the stated rate, or for up to a second if they do not. Each frame's bound is 0.2 ms wider. Each sink has one more thread.
