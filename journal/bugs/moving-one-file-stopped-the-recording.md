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

The test first counted missing pictures up to the file's very last, and failed in 12 of 20 runs with one more missing than listed. An off-by-one in the rows was a wrong guess: in each of the 12, the extra picture was the one just before the last. A recorder that stops among B-frames keeps the later picture they refer to, and not those between. The test now leaves that last bundle out of the count, and requires the file to reach the stop.

## Cost
Up to a GOP of that camera's pictures, which are listed. One `stat` a file each second.
