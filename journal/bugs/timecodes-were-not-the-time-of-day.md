# At 23.976 fps the timecode was not the time of day

## Found by
A model that tested the media commands.

## How it showed
Three cameras were recorded at 20:00:05. The 23.976 fps file began at 19:58:53:03, and the 12.5 fps one at 19:13:55:08.

## Cause
Frames since midnight were labelled at the whole rate. Only drop-frame makes up for that, and any fractional rate near 30 or 60 was taken for it.

## Fix
At such a rate the timecode's track has the whole rate, and counts true seconds. It is right throughout the file, to half a frame.

## Test
`Timecode.IsTheTimeOfDayAtAnyRate`.

## What was tried
No count of 23.976 pictures can both keep the time of day and agree between files. Setting only the first timecode right would leave the track 3.6 s an hour out.

## Cost
A program that ignores the track's rate and counts pictures is right at a file's start, and drifts from there.
