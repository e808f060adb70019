# An encoder's wander was carried over an outage as drift

## Found by
A model that tested the fix for [outages](an-outage-forgot-the-declared-path.md).

## How it showed
After 40 s of outage on an unchanged path, cameras with a declared delay stayed `unsynced`, or their first keyframe was aligned and 7 to 13 ms wrong.

## Cause
An encoder's delay wanders by a few milliseconds in 10 s. The line under the arrivals took that for drift, and was trusted across the whole outage.

## Fix
Across a silence, all of a line's drift is in doubt, and 2 ms for each length of its window more. Past 4 ms of doubt the delay is measured afresh, and only a greater step than the doubt counts.

## Test
`DeclaredDelay.WanderBeforeAnOutageIsNotCarriedOverIt`.

## What was tried
Using that doubt while frames keep coming would hide steps of 6 ms.
A model that tested this found that the backlog of a long stall tilts the new line, and was aligned up to 28 ms wrong. Frames that the tilt could move by over 4 ms are now doubted (`DeclaredDelay.ABacklogAfterALongStallIsNotAlignedWithWrongTimes`).

## Cost
A path that returns slower by less than about 15 ms for each minute of its outage passes as aligned. A lone slide is vouched for only through about 15 s of stills.
