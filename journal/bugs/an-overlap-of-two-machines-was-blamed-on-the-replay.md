# Where two machines had one camera, a replay was told that it was slow

## Found by

A model that tested saving.

## How it showed

A second machine took a camera's name while the first was cut off, and both took frames for 5 s. A replay got the first one's, and a `slow_output` gap for the second one's.

## Cause

The first machine's run comes first in the log, so the replay had gone past those instants when it reached the second's. Any frame behind an output was blamed on whichever had been late.

## Fix

For a complete output, a frame that is no later than its own camera's last is `unsynced`, as others are that would break the order.

## Test

`TwoHolders.AReplayIsNotBlamedForTheirOverlapAndARecordingHasBoth`. It also shows that an output that keeps unaligned frames is given all of both.

## What was tried

That both machines take frames stays so, and cannot be helped. A spare must get the name within 5 s, and cannot tell a dead machine from one that is cut off. The first must keep 60 s of a cut, and cannot tell whether a spare has begun.
Releasing both in groups would give one camera two frames at an instant, from two streams that no one decoder can follow.

## Cost

None.
