# After a still picture of over 10 s, `ingest` dropped pictures and sound up to the next keyframe

## Found by
A model that tested the clients.

## How it showed
A screen's encoder sent no picture for 11 s in the middle of a GOP, while its sound went on. 54 pictures and 86 frames of sound were never saved, and `ingest` said that all were.

## Cause
Ten seconds without a picture were taken for the encoder's end, so the next pictures waited for a keyframe. Each of those also stopped the sound that had been going alone.

## Fix
The run goes on while the program's sound comes. With a declared delay it also goes on while standard input or SRT is connected, since those tell of their end. Sound that is going alone is not stopped by pictures that wait for a keyframe. A pause no longer counts toward the 15 s in which a keyframe must come.

## Test
`test_pauses.test_a_long_still_picture_costs_no_frame`.

## What was tried
At first only sound kept the run open. But a live ffmpeg holds its sound back during a still, so the new test still lost 984 of 1,341 frames.
UDP, RTP and named pipes cannot tell a silent encoder from a dead one, so there 8 to 10 s of silence on every track still ends the run.

## Cost
A complete output waits for the camera's next picture for the whole still, as it did for the first 10 s. [`record` does not](a-hung-encoder-held-up-a-recording.md).
