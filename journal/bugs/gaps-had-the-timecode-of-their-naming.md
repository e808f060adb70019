# Rows of `gaps.csv` had the timecode at which they were named

## Found by
A model that tested the media commands.

## How it showed
A late camera's rows were seconds after its pictures in the file. Pictures of an unknown format had rows, but status counted none as missing.

## Cause
A gap has no time, so the row took its group's. Only `hole` rows were counted.

## Fix
A row takes the time of its first frame, or counts periods from the nearest frame of its run. Pictures that a file leaves out are counted once.

## Test
`test_a_take_that_ends_while_a_machine_is_silent_waits_for_a_camera_that_began_there` and `CameraFileWriter.PicturesThatAreLeftOutAreCountedAsMissing`.

## What was tried
Adding a time to gaps would change every client, and a lost frame has none.

## Cost
None.
