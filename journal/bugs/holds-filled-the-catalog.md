# Holds filled the catalog, and `finish` then said safe

## Found by
Models that tested narrow keys, and followed up a review of the design.

## How it showed
After 40 wide takes, or 36 of a guest's outputs, new machines and recordings were dropped in silence. `finish --without` could not clear it.

## Cause
All keys and kinds shared 32 MiB, finished takes never made room, and closures were refused like any new record.

## Fix
Holds and manifests each have their own room, and a key has half of that for holds. Settled holds are cut down beyond 4 MiB. Closures are always taken. A node reports what it has refused, and `finish` awaits that.

## Test
`Desk.FinishedTakesMakeRoomForNewOnes`, `Desk.AKeyGetsOnlyAShareOfTheCatalogAndItsRefusalIsNoted` and `Desk.AFullCatalogOfHoldsStillTakesClosuresAndMachines`.

## Cost
The catalog can be twice as large. `NodeReport` gains a field.
