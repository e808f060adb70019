# A passing read error made an agent throw away an intact spool

## Found by

A model that tested saving.

## How it showed

While a backlog was being sent, reads of the spool gave EIO for half a second. The agent called 1,336 to 2,577 of 8,600 frames torn, and freed them. The file was whole.

## Cause

A failed read comes back as empty bytes, which failed the checksum like real damage. The scan at a start did the same, and skipped the rest of that segment, which was then used again or deleted.

## Fix

Every read of a spool goes through `SpoolReader`, which tries again every 200 ms. With each further try it also reads the file's two ends. Only an extent that fails for 30 s while those work, or in a file that was cut short, is given up. After a bad block the scan searches for the next batch. Status says when a spool cannot be read.

## Test

`SpoolTest.ReadErrorsThatPassCostNothing`, `NorDoThoseAtTheNextAgentsStart` and `BadBlocksCostOnlyTheFramesThatTheyTouch`.

## What was tried

Trying for ever was weighed first. One bad sector would then hold recorders for the whole history, and `finish` for good. A plain timeout would lose everything to a disk that is away for longer.

## Cost

A bad block holds up its camera's backlog for 30 s.
