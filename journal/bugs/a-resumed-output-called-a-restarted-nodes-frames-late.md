# A resumed output called a restarted node's frames late

## Found by
Printing every reason in `FramesMissedBeforeABlackoutAreNotCalledUnsynced`, which had looked at only two.

## How it showed
An output resumed from its cursor after all nodes had restarted. It called 319 punctual frames `late`. The simulator's verdict excuses that reason while the nodes are out.

## Cause
A restarted store no longer knows which frames came in time, so its silence about them proves nothing. It says how long it has listened, and the output counted that back from its own place. A resumed output hears it while it is still at the cursor's place, so it put the restart long before its absence.

## Fix
As a lapse ends, the output counts back again from the instant that is then due.

That left 56 frames, from about the jump to the new era. A store takes an old era's last frames for older than they are, and only an output that lived through the jump allowed for that. A lapse now reaches at least to the last jump.

## Test
That test, which now demands that no frame be `late`.

## Cost
None but the vaguer reason, `missed`, for frames that really were late.
