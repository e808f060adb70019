# A recorder wrote under a dropped mount

## Found by
A model that tried faults from public reports.

## How it showed
A disk was unmounted for 12 s. Those 360 pictures went to the system's disk, where the mount then hid them, and the command exited with 0.

## Cause
A missing folder was always taken for one that had been moved.

## Fix
The recorder notes which devices lie under its folder. While its path leads to one of those, it writes nothing, and afterwards it goes on from the folder's own state. It fails if a disk is mounted over its folder.

## Test
`TroubledDisk.AFolderIsNotMadeAnewOnAnotherDevice`.

## Cost
The nodes keep its frames meanwhile. A recorder that starts while the disk is away cannot know of it.
