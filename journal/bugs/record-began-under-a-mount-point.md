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

## Why no observer can decide the rest
A mount point that no table lists is an empty folder, and so is the place of any recording on the system's disk. They differ only in what the user does later. `record` stops with an error when a disk is mounted over its folder, and the first files can be had by unmounting it. `record_begins_under_a_mount_point` shows 120 of 130 pictures hidden.

Untried: at that moment `record` still has the hidden folder open, and could copy it onto the disk.
