# A change of sound's codec ended readers of `serve`

## Found by
A model that read the fix for [the router](bug-a-change-of-sound-stopped-readers.md).

## How it showed
An encoder restarted with MP2 for AAC, and GStreamer's pipeline ended.

## Cause
The track left its PID, and the table got a new version.

## Fix
The old PID goes on with silence, and the new one is added as late sound is.

## Test
`test_a_reader_of_serve_plays_on_when_sound_changes_its_codec`.

## What was tried
The router's way, a stream for each generation of readers, needs to know who reads, which UDP does not.
At first the table listed both tracks, and a model that tested it found that new readers chose the silent one. ffmpeg finds even an unlisted track, and takes it if it has more channels, so then none is kept.

## Cost
A change to fewer channels, or to a third codec, still needs a new version, and that is open.
