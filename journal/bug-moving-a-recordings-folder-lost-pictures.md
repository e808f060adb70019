# Moving a recording's folder lost pictures, and named none

## Found by
A model that tested the operator's tools.

## How it showed
The folder of a show file's recording was renamed, to put a take aside. 160 of 531 pictures were in neither folder, and no gap was listed.

## Cause
The recorder failed at its next write. Its restart found no checkpoint, and began at the present.

## Fix
It makes the folder again, and goes on as it does when one file is moved away.

## Test
`test_moving_the_folder_away_stops_no_camera`, which failed before the fix.

## What was tried
Nothing else.

## Cost
The pictures up to the next keyframe are in neither file, and are listed. The lock stays on the old folder until the recorder restarts.
