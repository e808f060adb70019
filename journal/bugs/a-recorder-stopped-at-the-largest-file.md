# A recorder stopped at its disk's largest file

## Found by
A model that tried faults from public reports.

## How it showed
With a limit of 4 MB, standing for FAT32's 4 GiB, 480 of 810 pictures were in no file, however often the command was repeated.

## Cause
"File too large" was treated like any failed write.

## Fix
The camera goes on in a new file from its last keyframe, and its later files end at three quarters of the size that failed.

## Test
`TroubledDisk.ACameraGoesOnFromAKeyframe…`. Two tests had used that limit for a full disk, and now get a full disk's error from it.

## Cost
The two files can share one GOP.
