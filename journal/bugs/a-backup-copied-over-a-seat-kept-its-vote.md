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

## Why a snapshot cannot be noticed

Take three seats at the moment of the snapshot. In one case all three lose power, and two come back. In the other, the second is switched off and replaced, and later the first is rolled back, and those two start while cut off from the rest.
In both, the two have the same bytes on their disks and hear only each other, and an outage can be of any length. They must elect a conductor in the first case, so they do in the second. Seats that all start empty are the twins of a new cluster in the same way.
The only safe rule would be that no majority may restart without every seat, so one dead machine would stop a show after any blackout. `BlankDisks.DISABLED_NorDoesOneThatIsRolledBackToASnapshot` shows the second conductor.
