# Moving one MP4 out of a live folder stopped every camera

## Found by
A model that tested the media commands.

## How it showed
`record` failed at its next write, and so did every repeat of the command.

## Cause
Each write opens the file by name, and any failure ended the recording.

## Fix
A camera whose file has gone goes on in the next part, from its next keyframe. Its sound waits for that part. The pictures in between get `undecodable` rows.

## Test
`test_moving_one_file_away_stops_no_camera`.

## What was tried
Keeping the file open would follow a move within a disk. But after a copy and a delete it would write to nothing, and say nothing.

## Cost
Up to a GOP of that camera's pictures, which are listed. One `stat` a file each second.
