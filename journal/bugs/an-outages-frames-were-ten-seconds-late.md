# Frames from an outage got a time of day that was 10 s late

## Found by
A model that tested the fixes to the time of day.

## How it showed
All nodes were down for 14 s, an agent restarted meanwhile, and a live output ran throughout. A replay then gave 8 s of aligned frames a time of day 10 s after their capture.

## Cause
An agent with no clock times its waiting frames by the next era, extended backwards. The output had coasted, so that era began 10 s above the old time's *present*, and those instants lay where the old line was still held to run.
The line of the time of day was chosen by the instant alone.

## Fix
A frame whose era began a later line takes that line. The library, `watch`, the multiview and the file writer all pass the era.

## Test
`Blackout.FramesOfAnAgentThatRestartedInTheOutage…` and `CameraFileWriter.FramesThatTheNextEraTimedFromFarBack…`.

## What was tried
Letting the new line reach back further was weighed on paper. It cannot be right in general: where cluster time is ahead of the wall clocks, a long outage's frames lie among the old era's own.
Choosing an *earlier* line by era would misdate a recorder's empty groups, which keep the era of its last frame.

The first test showed nothing. On a cluster without keys the output tells the nodes of the skip that it measured, and the frames are then `unsynced`.

## Cost
None.
