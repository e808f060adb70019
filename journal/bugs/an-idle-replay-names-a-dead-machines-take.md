# A replay of an idle camera names a dead machine's earlier take

## Found by

A model that tested replays.

## How it showed

A machine died in a take, the rings overwrote that take, and all nodes restarted. A replay from 25 s or more after the death then called the take `expired`. With the take still there, it calls its last frames `unsynced`.

## Cause

The run is still open, and only the time at which its last watermark was heard dates its end. A node that restarts takes that watermark to be a few seconds old.

## Fix

Each watermark says when it was sent, and nodes already store a silent source's last one. `Lister::counted_by` goes by that, and guesses only for an agent of an earlier release.

## Test

`IdleReplay.HasNoGapForADeadMachineAfterARestartOfAllNodes` fails without it. `IdleReplayAfter.HasNoGap` passes for takes that were closed, or whose agent came back, through overwriting, restarts and wipes.

## What was tried

Dating the end by the watermark's own time plus 14 s passed the test. It was taken out, since a watermark also waits for a take whose name is not yet granted, for any length of time. Frames of the replay's time could then go unnamed.
A run whose agent died with all the disks leaves no trace, so that cluster looks like a new one.

## Cost

Six lines and one appended field. No state or named duration.
