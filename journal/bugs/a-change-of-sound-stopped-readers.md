# Readers lost their pictures when sound began or changed its codec

## Found by
A model that tested the clients.

## How it showed
After a route from AAC to MP2, ffmpeg froze for 10 s and GStreamer for good. GStreamer also ended when a camera's sound began late in `serve`.

## Cause
ffmpeg waited for the PID that had fallen empty. GStreamer's plain pipelines end on a new version of their program's table.

## Fix
A router gives running readers silence in the codec that they began with, and new readers a stream with the new one. A table that only gains sound keeps its version: ffmpeg goes by its checksum, and GStreamer ignores it, now that the packets' counters go on through new tables.

## Test
`test_a_route_to_another_codec_of_sound_gives_silence_to_old_readers_only` and `TsMuxer.OnlyANewPictureGivesTheTablesANewVersion`.

## What was tried
The same version alone changed nothing: GStreamer forgets what it has seen when a counter jumps. Refusing the route would block a cut for the sake of its sound. Announcing a track for every camera makes readers wait for those that have none.

## Cost
A reader that goes by the version misses late sound until it joins again. In `serve`, a track that changes its codec still gets a new version.
