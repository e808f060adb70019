# Uneven stamps shared timecodes

## Found by
A model that tested media.

## How it showed
With stamps that wandered by 5 ms, each camera lost 2 to 49 of 600 pictures on an editor's timeline.

## Cause
A picture moved to the next timecode once it was 0.5 ms past the middle.

## Fix
In a file, that margin grows to the unevenness seen since the last keyframe, up to a third of a period. The cameras then lost 2 to 6. Each keyframe still starts afresh, so that clips agree with recordings.

## Test
`FileTimes.UnevenStampsSeldomShareATimecode`.

## Cost
Such a picture can be a third of a period further from its timecode.
