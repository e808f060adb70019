# A cloned volume stopped acknowledgements

## Found by

A model that tested saving.

## How it showed

A node was restored from a block copy of another's volume. It was never ready, and no frame of 5 of 12 cameras was acknowledged, though a third node was healthy.

## Cause

A ring's identity was its label, inode and birth time, and a snapshot keeps all three. Agents and repair sent copies to both nodes as two, and then counted them as one.

## Fix

The identity is the label and the node's name. A ring is locked while it is open, so two names are two files. The inode and birth time are gone from it.

## Test

`DiskFaultsTest.ACloneOfAnotherNodesVolumeIsADiskOfItsOwn`.

## What was tried

Teaching agents and repair to pass over a twin would have kept a good disk out of use, and its node unready for good.

## Cost

None.
