# A long hole was called expired

## Found by

`sim --explore --blackouts`, seeds 41003019 and 55100250.

## How it showed

After several losses of all disks, a complete output called frames `expired` that were a few seconds old.

## Cause

A hole that begins before the horizon is divided there by its frames' pace. Across jumps of the time, or a still, that pace is unknown, and the whole hole took the reason of its start. In one show it began 50 ms before the horizon, and had 1,047 frames.

## Fix

A hole that has more frames than fit between its start and the horizon is `lost`, or `unavailable` while a member is silent.

## What was not chosen

Going by the time of the next frame is shorter. But then every still that outlasts the history would make the frames before it `lost`.

## Test

`Proof.AHoleThatMustEndPastTheHorizonIsNotCalledExpired`, and its twin with a still. `long-hole-ends-within-the-history.toml` failed in e21027e4, but later changes had already moved its faults.

## Cost

Seven more lines, and no state or duration. The start of such a hole did expire, and is called `lost` too. A still before the horizon can hide that a hole passes it.
