# A dead disk counted as a copy

## Found by

A model that tested saving.

## How it showed

Every read and write of one node's ring gave EIO, and its process stayed up. Nothing was repaired. `finish` called it safe with 5,864 of 23,220 acknowledged frames on one working disk,
and after the next wipe a replay lacked 3,665. A disk that hung did the same.

## Cause

A node listed its copies from memory. Only a deleted or shortened file took them off that list, and nothing read the disk unless a reader asked.

## Fix

`DiskWatch` reads a byte from three written places, ten times a second. If all fail, or no read at all ends for 5 s, the ring counts as lost: the node lists nothing, saves nothing and
is not ready, and its peers repair after the 5 s that they give a silent node. Each list says how long ago the disk was last read, so `finish` and `/readyz` rest on reads made after they
asked. A disk that works again is checked as after a start.

## Test

`DiskFaultsTest.ADeadDiskIsNoCopyUntilItWorksAgain` and `NorIsOneThatHangs`. `AFullOrSlowDiskStillHasItsCopies` guards the other side.

## What was tried

Failed writes looked like the obvious sign, and are the wrong one: a full disk still has its copies, and after a show a dead one fails no write. Reading a fixed block would not
do either, since reserved space reads as zeros without touching the device.

## Cost

Up to 30 small reads a second on each node. `Holdings` has appended fields.
