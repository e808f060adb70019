# One store's word made an output skip a take

## Found by

Models that tested the core and the clients.

## How it showed

A recorder on the small side of a partition, or a replay while two nodes paused, passed a whole take that those two held. `clip` exited with 0 and one picture.

## Cause

A store that had been up all along and knew of no run was taken for proof that there was none. But a store that is cut off is up too.

## Fix

That now takes two such stores, and the conductor must count one of the others as absent.

## Test

`IdleCamera.AReplayWaitsForTwoNodesThoughTheThirdKnowsOfNoTake`.

## What was tried

Deleting the rule was dropped: with one member long dead, the next failure would stop every recorder of an idle camera for 5 minutes.

## Cost

With two nodes of three away, an idle camera holds outputs up until one returns. A replay can still pass a take if two stores were cut off from it and both its holders are now away.
