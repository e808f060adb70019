# Short earlier files were not made good

## Found by
A model that tested recordings.

## How it showed
A camera's first file of two was cut to half, and another's only file to nothing. 627 pictures were then in no file and no row, and `finish` said safe.

## Cause
`record.state` knew only the length of each reel's current file, and not which frames went where.

## Fix
It now lists each file's length and frames. A short file goes back to its last whole write, and is continued by a reel of its own. If nothing whole is left, its frames go into a new file.

## Test
`TroubledDisk.AnEarlierFileThatHasLostItsEndIsMadeGood`.

## Cost
`record.state` and the files' marks have appended fields. Files that an earlier release had already ended have no such entry, and are not checked.
