# The widest output had no hold

## Found by
A model that tested limits.

## How it showed
A complete output of 16,384 cameras with long names said that its hold was too large.

## Cause
A hold has each name twice, which takes over the 4 MB that a record could have.

## Fix
A record may have 8 MB.

## Test
`KeptForAnOutput.TheMostCamerasWithTheLongestNames`.

## Cost
Nodes and `finish` of earlier releases do not take such a hold.
