# `record` began under a mount point

## Found by
A model that tested upkeep.

## How it showed
The disk was mounted later, and hid the files.

## Cause
Nothing knew that a disk belonged there.

## Fix
`/etc/fstab` knows. `record` refuses to begin under one of its mount points that has no disk. A gateway tries again, and the nodes keep the show meanwhile.

## Test
`TroubledDisk.NoFolderIsBegunWhereADiskHasYetToBeMounted`.

## Cost
None. A disk that is only ever mounted by hand is still unknown.
