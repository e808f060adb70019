# `clip --start` could not name anything over 12 hours old

## Found by
A model that tested the changes to time and to the media commands.

## How it showed
After a stop of 13 hours, the evening's command failed with "it ends more than an hour from now".

## Cause
A time of day meant its nearest moment, up to 12 hours ahead, though no more than one hour ahead is allowed.

## Fix
A start that would be over an hour ahead means the day before.

## Test
`Timecode.AStartMayBeMostOfADayAgo`.

## What was tried
Moving the whole window back by 11 hours would pick the wrong one of two equal times after summer time ends.

## Cost
None.
