# Moving a recording's folder lost pictures, and named none

## Found by
A model that tested the operator's tools.

## How it showed
The folder of a show file's recording was renamed, to put a take aside. 160 of 531 pictures were in neither folder, and no gap was listed.

## Cause
The recorder failed at its next write. Its restart found no checkpoint, and began at the present.

## Fix
It makes and locks the folder again before any write, and goes on as it does when one file is moved away.

## Test
`test_moving_the_folder_away_stops_no_camera`, which failed before the fix.

## What was tried
The first fix only made the folder at each checkpoint. A model that tested it started a second recorder there, which was not refused, and the two ruined each other's files. A Ctrl-C before the next checkpoint also still failed. The test now starts a second recorder, and `test_a_recorder_whose_folder_has_just_been_moved_still_reaches_its_stop` has the other case.

## Cost
The pictures up to the next keyframe are in neither file, and are listed.
