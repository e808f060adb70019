# Added nodes put a standby on air

## Found by
`framealign sim --explore 1 --standbys --seed 82200000`.

## Cause
The source on air moved to two new nodes. A node tells a standby nothing in its first seconds, so only the old nodes spoke, and they called the source silent.

## Fix
A node that hears the source's frames says so at once.

## Test
`added-nodes-leave-a-standby-off-air.toml`.

## Cost
None.
