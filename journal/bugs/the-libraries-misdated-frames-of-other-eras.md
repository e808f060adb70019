# The libraries misdated frames of other eras by 10 s

## Found by

Models that tested the promises and the clocks.

## How it showed

After all nodes lost their disks, a replay dated the agents' backlog 10 s early. With `keep_unaligned`, frames of a machine that had missed a restart were 10 s from their groups' time, with bounds of 1 ms.

## Cause

The libraries and `watch` asked only the view, which forgets eras with the disks, though files also asked the runs' own anchors. And a library's frame has no era, so its times were read on its group's line.

## Fix

An output has a calendar, which for a complete one knows the runs' anchors. The libraries give each unaligned frame's times on its group's line.

## Test

`GroupTimes.*` and `LiveOutputs.KeepTheTimeOfDayThroughRestartsOfAllNodes`.

## Cost

None.
