# Files ran on through midnight, summer time and steps of the time of day

## Found by
Two models, one that tested the media commands and one time.

## How it showed
- At 59.94 fps, a recording and a clip from after midnight were 5 frames apart. Across the end of summer time they were an hour apart, and a clip of 10 s ago waited for 59 minutes.
- A step forward of 5 s held one picture for that long. A step back squeezed the pictures up to the next keyframe to no duration.

## Cause
A file has only its first timecode, and a drop-frame day is 5.2 frames short. A new file was begun only for a large step of UTC, and until then each picture was placed by the new time.
Of two moments with one local time, the parser took the later.

## Fix
A file keeps the time of day of its last keyframe. At the next, it ends if the clock has stepped or its timecode cannot count on. The parser takes the nearer moment.
In an open GOP the frames before that keyframe need both it and the old file, so the keyframe goes in both.

## Test
`CameraFileWriter.AStepOfTheTimeOfDay…`, `AFileEndsWhereItsTimecodeCouldNotCountOn`, `AnOpenGopLosesNoPicture…`, and `Timecode.OfTwoMomentsWithOneTime…`.

## What was tried
A file cannot end between keyframes without losing pictures. So for up to a GOP after such a change, cameras can differ on which side of it they count.

## Cost
More files: one at each such change.
