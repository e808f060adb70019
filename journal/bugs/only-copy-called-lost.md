# An only copy was called lost while its node was away

## Found by

A model that read the code for known faults. We then reproduced it in virtual time.

## How it showed

One node was away for 6 minutes and another had lost its disk. A recorder called 1,383 saved frames `lost`, though the rings held half an hour and the node came back with them.

## Cause

The wait for an absent store was a timer of 10 s, 2 minutes or 5 minutes, since a hole may as well be frames that were never saved.

## Fix

The agent's account tells the two apart. If the run's own agent is done with the hole and did not drop it, and it has not expired, it is on the absent store. A recorder then waits while the history lasts, and other complete outputs 5 minutes.

## Test

`OnlyCopy.ARecorderWaitsForItsNodeWhileTheHistoryLasts`.

## What was tried

Longer timers for every hole were dropped: each agent's crash would then stop recorders for as long as any node was down.

## Cost

A recorder stands still for longer in that case. If the agent's word is gone, as after it has been replaced, it waits as long while a store is catching up, which one that has lost its disk is until the absent one returns
(`OnlyCopy.ARecorderWaitsForItsNodeThoughTheAgentHasBeenReplaced`). If both holders are only away, the timers still apply.
