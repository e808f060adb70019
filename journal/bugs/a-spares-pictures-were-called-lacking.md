# Pictures in a spare's file were called lacking

## Found by
A model that followed the manual.

## How it showed
Status said that 543 pictures were lacking, where 93 were in no file.

## Cause
Each file counted its own holes as the camera's.

## Fix
A camera's files share a map of their timecodes, and a hole shrinks when any of them fills it.

## Test
`FileTimes.AHoleIsOnlyWhatNoFileOfTheCameraHas`.

## Cost
The map has a camera's last 64 stretches and holes, and files of different rates do not fill each other's.
