# A route between stereo and mono Opus gave silence

## Found by
A model that tested the fix for [a change of sound](a-change-of-sound-stopped-readers.md).

## How it showed
Running readers got silence, though the codec was the same.

## Cause
MPEG-TS states the channels of Opus in its table, so any change of them counted as another codec.

## Fix
Mono and stereo are one stream to any Opus decoder. They keep their PID, and the table gets the new count with no new version.

## Test
`TsBatcher.MonoAndStereoOpusShareAPidAndSurroundHasAnother`.

## What was tried
Leaving the table as it was would give new readers mono for a stereo camera.

## Cost
A reader that began with mono may mix stereo down.
