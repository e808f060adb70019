# A clip of sound alone counted its timecode at 60 fps

## Found by
A model that tested the media commands.

## How it showed
Clips of one time from `cam` and `cam.audio`, at 25 fps, began at frames 20 and 48, and the second did not say what it counted. Reading showed that a timecode in `--start` was counted in frames of sound, about 42 a second, if the first name was a track of sound.

## Cause
A file knew only its own picture's rate.

## Fix
`clip` reads one saved picture of the track's camera, and counts at its rate, as does a timecode that is given to it. Every file of sound alone states its rate in a description.

## Test
`test_sound_that_is_clipped_alone_counts_its_cameras_frames` in `tests/media/test_replay.py`.

## What was left
A recording of sound alone may begin before its camera has any picture, so it keeps 60 fps, as the manual says.

## Cost
One more listing for each such track. A program that reads the comment of a clip must take the rate from the description.
