# Repair overwrote what a waiting recorder had yet to read

## Found by

A model that tested the core.

## How it showed

A recorder waited for a dead machine, and so trailed at the history's end. Then one node of three died. In 30 s, 8,349 saved frames of its 14 working cameras became gaps.

## Cause

Such a recorder keeps only the rings' oldest eighth as its margin. Repair then wrote a third of the history again at up to 300 MB/s, far faster than the recorder's link could get away.

## Fix

A store takes no copies while a recorder that is moving on is in its oldest eighth, or within 10 s of it. One that stands still there counts for 2 s, and none counts for over 5 minutes.

## Test

`TrailingRecorder.RepairOverwritesNothingThatItHasYetToRead`, which loses 7,421 frames without the fix.

## What was tried

Without those 10 s, the test passed by luck: two nodes' rings turn faster than three, and overtook a recorder that repair had caught up with.
A wider margin was dropped: it would shorten every wait for a cut-off machine, and repair can outrun any margin.
The first version yielded to replays too. A model that tested saving found that one at normal speed keeps pace with the history's end for ever, so a drain never ended (`TrailingRecorder.AReplayDoesNotHoldRepairUp`).

## Cost

While a recorder trails at the history's end, repair goes only as fast as that recorder's link has room to spare, so old frames keep a single copy for longer.
