# Sound that a muxer held through a still was dropped

## Found by

A model that tested the clients and connectors.

## How it showed

ffmpeg sent a screen with commentary, and the screen stood still for 9 s. All 425 frames of that sound were in no file, and nothing named them.

## Cause

ffmpeg holds sound until the next picture, for up to 10 s. After 8 s of silence the picture's run had ended, and `ingest` dropped the sound as it does before a stream's first keyframe.

## Fix

Sound is kept for as long as the picture's timeline may go on.

## Test

`test_sound_that_waited_for_the_picture_after_a_still_is_saved`.

## What was tried

Keeping it only if its stamps follow on was weighed. The sound of an encoder that has restarted is worth saving too.

## Cost

That sound is late. An encoder that restarts after a silence can have sound from before its first keyframe.
