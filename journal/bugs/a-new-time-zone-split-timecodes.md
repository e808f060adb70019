# A new time zone split a recording's timecodes

## Found by
A model that tested the operator's tools.

## How it showed
After a repeated command, one exposure had timecodes an hour apart in two files.

## Cause
A continued file counted on from its header's timecode.

## Fix
A file whose start would now have another timecode ends at its next keyframe.

## Test
`TroubledDisk.AnotherTimeZoneBeginsAFile`.

## Cost
None.
