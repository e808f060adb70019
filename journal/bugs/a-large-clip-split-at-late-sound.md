# A clip of over 256 MB split a camera whose sound started late

## Found by
A model that tested the media commands.

## How it showed
Beside a 380 MB file, two cameras went on in `NAME.2.mp4`, and lacked their sound up to a keyframe.

## Cause
An ordinary MP4's tracks are fixed when it is begun. Samples waited in memory for late sound only while they fitted.

## Fix
They wait in files with no name, and every MP4 is written at the end.

## Test
`test_a_large_clip_keeps_sound_that_starts_late_in_the_same_file`.

## What was tried
Nothing else.

## Cost
A large clip is written twice, and needs room for its largest file twice.
