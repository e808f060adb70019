# `finish` trusted a catalog that had forgotten a machine

## Found by
Models that tested upkeep, and followed up a review of the design.

## How it showed
It said safe while a cut-off machine had unsaved frames: after a blackout of nodes with full disks, after a restore from a backup, and after the upgrade from a release with no catalog.

## Cause
It went by the catalog alone, and a node only logged that it could not save that.

## Fix
Nodes report an unsaved catalog, and `finish` fails if enough of them do to hide a record. It also awaits the sources that a hold names, and whatever status misses, where the catalog knows nothing of them.

## Test
`Finish.CatalogsThatAreNotSavedHideAsMuchAsAbsentNodes`, `Finish.AMachineThatOnlyARecorderRemembersIsAwaited` and `Finish.SoIsWhatOnlyStatusRemembersOrACatalogRefused`.

## Cost
Each of those can need `--without`. `Hold` and `NodeReport` each gain a field.
