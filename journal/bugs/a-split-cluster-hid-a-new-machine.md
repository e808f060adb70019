# A recorder on the majority's side of a split passed a machine on the other

## Found by

A model that tested the core.

## How it showed

Four nodes split two and two for 20 s, and a machine started on the side without the conductor. A recorder gave `slow_output` gaps for 630 frames that were acknowledged there.

## Cause

Two stores' word that there was no run was enough, if the conductor missed one of the others. But two absent stores can save a run between them.

## Fix

A recorder without `keep_unaligned` that has seen both go waits 75 s for them, as for a silent machine.

## Test

`SplitCluster.ARecorderWaitsForAMachineThatStartsOnTheOtherSide`.

## What was tried

Waiting for any two absent stores failed `ChangedMembers.ThoseThatWereGoneBeforehandHoldUpNobody`.

## Cost

If a second node dies, such a recorder with an idle camera stands still for 75 s. One that is opened inside the split still passes that machine.
