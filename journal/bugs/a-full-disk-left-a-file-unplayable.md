# A full disk left a recording that ffmpeg could not open

## Found by
A model that tested the media commands.

## How it showed
In 9 of 24 recordings whose disk filled, an MP4 that had played a moment before gave "Invalid data found" and no picture.

## Cause
A short write was left in the file. libavformat refuses a whole file if it ends within a `moof`. The tail was cut only at that file's next write, which may never come.

## Fix
A write that fails is taken back at once. A recorder that starts cuts every file's unfinished write, and half a row of `gaps.csv`.

## Test
`test_a_full_disk_leaves_a_file_that_plays_and_goes_on`, and `RecordedFile.GoesOnFromItsLastWholeWriteWhateverTheCheckpoint`.

## What was tried
Nothing else.

## Cost
None.
