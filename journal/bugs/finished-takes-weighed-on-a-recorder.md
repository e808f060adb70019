# Finished takes weighed on a recorder for ever

## Found by
A model that tested limits.

## How it showed
After 30,000 takes, a recorder of one small camera took 0.6 cores. After 45,000, its hold was too large to send.

## Cause
Each run stayed in the listing, which was surveyed several times a second, and had a range in the hold.

## Fix
The listing drops runs that are wholly written. A hold of over 16,384 ranges has a floor for each camera instead, while no machine that matters is silent.

## Test
`Copying.FinishedTakesLeaveTheListing…` and `AHoldOfVeryManyTakes…`.

## Cost
`record.state` still grows with each take. Beyond that size, nodes keep nothing for an earlier run of a machine that was never heard, until the recorder sees it.
