# A cut-off node's logbook made `finish` forget a machine

## Found by
A model that tested the operator's tools.

## How it showed
One node was cut off, a machine started, and all lost power, that node last. `finish` said safe while the machine's spool held 420 frames.

## Cause
The node went on storing its logbook, and claiming to have watched, without a majority. As the latest, it overruled the two that knew the machine.

## Fix
A page that hears no majority stores nothing, and counts as blind from when it last did.

## Test
`BlackoutTest.APageThatWasCutOffDoesNotOutrankTheOthersDisks`.

## What was tried
Nothing else.

## Cost
None.
