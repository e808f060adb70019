# `drain` and `/readyz` overlooked the only copies of held frames

## Found by
Models that tested upkeep, and followed up a review of the design.

## How it showed
With one ring of a fixed size nearby, two drains or three wipes in turn left a crashed recorder's frames on no disk. Every node said that it was ready, and the recorder got `expired` for all 633.

## Cause
If any peer could not grow, repair left held frames from before the horizon out of its copying, and so out of its count.

## Fix
They are always counted, and go to each peer that says that it has room. A ring that cannot grow takes them into the eighth that it has for old backlogs. If no peer has room, the node's report names the hold, and `drain` fails with that name after 15 s.

## Test
`HeldOnUnequalRings`, and `Holds.ARingThatCannotGrowTakesOldCopiesOnlyIfARecordingLacksThem`.

## What was tried
Counting them for every hold kept `finish` from saying safe once fixed rings had turned behind an output that was stopped with its cursor. A model that tested the fix found that. If no peer has room, such an output's frames now count only for a drain.

## Cost
Such copies can take an eighth of a fixed ring's history. While they have no room, a node that has restarted is not ready and `finish` waits, until the recorder runs or is given up. `Holdings` and `HoldStanding` each gain a field.
