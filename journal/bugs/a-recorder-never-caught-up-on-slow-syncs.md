# `record` fell behind without limit on a disk that was slow to sync

## Found by
A model that tested the media commands.

## How it showed
With 40 cameras and 40 ms a sync, the files were 12, 21 and 30 s behind after 20, 40 and 60 s.

## Cause
Each second of the show cost one sync a camera, in turn, even while catching up.

## Fix
Up to 32 files are written side by side. A recorder that is behind writes once a second, or at 256 MB, so its writes grow. The same run now stays 4 to 5 s behind.

## Test
`test_a_disk_that_is_slow_to_sync_keeps_up_with_many_files`.

## What was tried
`syncfs` would be one call, but waits for every other program's writes too.

## Cost
Up to 256 MB of frames in memory while it catches up.
