# A backup that was copied over a seat kept its vote

## Found by

A model that tested the seats.

## How it showed

A seat passed to a spare. Another was restored with `cp -a` over its files, and elected a second conductor with the replaced one.

## Cause

A node knew a restored disk by its ring's inode, which copying over it keeps.

## Fix

The file of facts is only ever replaced, never written to. Each is now sealed, in an extended attribute, with a hash of its contents and its inode. A broken seal gives the ring a new identity, so the disk must be admitted again.
A volume's snapshot restores the seal and the inode too, and is still an assumption.

## Test

`DiskTest.ItsIdentityChangesOnceABackupIsCopiedOverItsFacts`.

## Cost

Two extended attributes. No file changes its format.
