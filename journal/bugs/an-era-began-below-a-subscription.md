# An era that began below a subscription got no gaps

## Found by

The simulator, as a model explored blackouts with it.

## How it showed

All nodes came back with old disks while a live output and every machine were down. The output resumed from its cursor, and 79 saved frames got neither a release nor a gap.

## Cause

Nobody could tell the new era of the times that the output had used, so it began below them. Its first frames seemed to precede the subscription, and the stores skipped them.

## Fix

An output knows the era in which each subscription began. A frame of a later era that seems to precede it gets an `unsynced` gap. Since stores do not tell of such runs, a change of agent there also gives a `lost` gap of run 0.

## Test

The scenario `era-begins-below-a-cursor`.

## What was tried

Moving the subscription's start down to the era's start was considered. Spooled frames reach back before that by any amount.
The era in a recorder's cursor is that of its last frames, and would have named frames before a camera that was added later.

## Cost

A cursor has four more bytes. One from an earlier release behaves as before until its cameras are added again.
