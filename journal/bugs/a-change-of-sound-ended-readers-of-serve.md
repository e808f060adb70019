# A change of sound's codec ended readers of `serve`

## Found by
A model that read the fix for [the router](a-change-of-sound-stopped-readers.md).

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
At first the table listed both tracks, and a model that tested it found that new readers chose the silent one. ffmpeg finds even an unlisted track, and takes it if it has more channels, so at first none was kept then, and a change to fewer channels still ended GStreamer.
Now the silence is always made, and each muxer leaves it out unless it has carried that track. SRT gives each reader a muxer of its own, so a new one never sees it.

A track first had two PIDs and went to and fro, so a third codec took the first one's PID and ended GStreamer again. Each codec now has its own. Ten kinds of sound on every track of 96 programs would not fit in 13 bits, so the third and later come from one pool.
The test of that (`TsBatcher.EveryPidOfSoundGoesOn*`) found that no silence could be made for Opus of four channels, since libopus refuses libavcodec's default layout.

## Cost
UDP does not show that a reader is new, so after a change to fewer channels a new ffmpeg there must be told to take the program's tracks.
