# An old loss stopped a recorder when a node died

**Found by** a model that tried the status page. It paused `record` until frames expired, let it catch up, and killed a node minutes later. The files stopped growing for up to 2 minutes, in 3 runs of 3, while a fresh recorder went on. Status said 12 minutes behind, and then reported the old loss as new.

## Cause
The listing has no memory. With a member silent it cannot prove that a stretch is gone, so the old `expired` one became `unavailable`. A camera's later frames wait behind such a hole for the copier's patience.

## Fix
The recording knows what every member has already said, since it keeps its lacks. A stretch that it has as gone stays so while the listing only lacks proof. One that a node lists again, or that a returning machine promises, is owed as before.

Two faults of the recorder's report came with it:
- A new hole took the reason of any lack of its camera. It now takes only that of a lack which begins with it.
- The time at which the holes last grew was not stored, so a restart brought back a warning that had been dismissed. It is now in `record.state`.

## Test
`Copying.AnOldLossHoldsUpNothingWhenANodeFallsSilent` and `TroubledDisk.AHoleHasTheReasonOfItsOwnLossAndOfNoOlderOne`.

## Cost
Twenty lines, and one stored time.
