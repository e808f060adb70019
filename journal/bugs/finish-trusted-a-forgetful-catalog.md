# `finish` trusted a catalog that had forgotten a machine

## Found by
Models that tested upkeep, and followed up a review of the design.

## How it showed
It said safe while a cut-off machine had unsaved frames: after a blackout of nodes with full disks, after a restore from a backup, and after the upgrade from a release with no catalog.

## Cause
It went by the catalog alone, and a node only logged that it could not save that.

## Fix
A node writes its catalog at each start. It names any camera whose last stored run has no end and no manifest, and `finish` awaits that. Nodes report an unsaved catalog, status warns, and `finish` fails if enough of them do to hide a record. It also awaits the sources that a hold names, and whatever status misses, where the catalog knows nothing of them.

## Test
`Finish.CatalogsThatAreNotSavedHideAsMuchAsAbsentNodes`, `Finish.AMachineThatOnlyARecorderRemembersIsAwaited` and `Finish.SoIsWhatOnlyStatusRemembersOrACatalogRefused`.

## What was tried
The first fix passed its unit tests but not the script, since `finish` copied only some fields of each report. `HeldShow.FinishAwaitsAMachineThatOnlyTheRingsRemember` now covers that path.

## Cost
Each of those can need `--without`. `Hold` and `NodeReport` each gain a field.
