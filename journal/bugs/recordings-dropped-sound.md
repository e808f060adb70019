# Recordings and clips dropped sound that they had been given

## Found by
A model that tested the media commands.

## How it showed
- An encoder came back with another sample rate, and 269 of 1,304 frames of sound were listed as `unknown_format`.
- Sound of a backlog that came before its pictures was dropped with no row, or split the camera into two files.
- A step back of the time of day dropped 114 frames with no row.

## Cause
The writer had one queue, and decided each frame's fate as it came to it. It took the order of arrival for the order of capture, and had no way to keep a frame for the next file.

## Fix
Pictures and sound have a queue each, and sound is placed by its capture time. The first keyframe of a new run waits up to 3 s for its sound, so that a change starts the file there.
Sound that the file cannot take waits for the next part, which then starts early enough for it. The checkpoint stays before whatever waits. What still cannot be written gets a row.

## Test
`CameraFileWriter.AnEncoderThatReturnsWithOtherSound…`, `SoundThatChangesWithinAGop…`, `ABacklogsSoundMayComeBeforeItsPictures` and `SoundFromBeforeAFilesFirstKeyframe…`.

## What was tried
Starting every camera's first file at its first sound would have an editor that ignores an empty edit give each picture a wrong timecode.
We first gave such sound rows, but most encoders have a few frames of it. It now goes before the file's start, as an encoder's priming does.

## Cost
After an encoder's restart, its file can be 3 s further behind for a moment.
