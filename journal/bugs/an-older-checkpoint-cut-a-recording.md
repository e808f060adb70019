# Continuing a recording whose checkpoint was older than its files destroyed pictures

## Found by
A model that tested the media commands.

## How it showed
A recording was restored from a copy whose `record.state` was older than its MP4. Repeating the command cut the file from 365 pictures to 123, since the history no longer had the rest.

## Cause
The checkpoint held each file's length, and anything beyond was taken for a crash's leftovers, to be cut off and written again. That is true only while the history has those frames.
Even a plain crash, followed by a repeat on the next day, destroyed the last write. Later parts were overwritten in the same way.

## Fix
Each write ends in a `free` box with the camera's state after it, and a hash of the write. A recorder that starts reads on from the checkpoint's length, through later parts too, and goes on from the last whole write.
Frames that come again are skipped by position, as before. `gaps.csv` is written first and only grows, and an `expired` gap leaves out what the file has.

A file of the last release has no such boxes. One fragment beyond the checkpoint is a crash's, and is cut. With more, the file is left alone, and the camera goes on in the next part.
A new part never takes the name of a file that exists, which also keeps `Cam` and `cam` apart on a disk that ignores case.

## Test
`RecordedFile.*` and `GapFile.*`; `test_a_checkpoint_older_than_its_file_costs_nothing_that_was_written` on real processes.

## What was tried
Starting a new part whenever a file is longer would repeat frames after every crash. Refusing to go on would stop all cameras, and cannot tell a crash from a restore.

## Cost
About 800 bytes a second in each file. A crash between writing rows and writing any file can repeat a row in other words.
