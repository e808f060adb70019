# In OBS, each change of a source's camera moved its sound

## Found by
A model that tested the connectors.

## How it showed
After 24 changes, sound was 57 ms from its picture.

## Cause
The new camera's first block begins up to a frame from the old one's end. OBS smooths over such a step, and never takes it back.

## Fix
OBS is made to heed the first stamp of each new camera, and the old camera's sound is ignored from then on.

## Test
`test_sound_stays_with_its_picture_through_changes_of_camera` in `tests/switcher/test_cuts.py`.

## Cost
None.
