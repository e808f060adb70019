# `finish` misjudged machines and encoders that it did not hear

## Found by

Models that read `finish` against its promise, and ran shows of two days.

## How it showed

1. Every machine booted cut off on a later day, and `finish` said safe by yesterday's goodbyes.
2. A machine that had been retired was awaited on every later day, even after `--without`.
3. `finish` said safe while an encoder held pictures through a still.

## Cause

1. Nothing recorded that a show had ended.
2. Nothing recorded that the machine had read its retirement, and `--without` closed only an open source.
3. It never read `Manifest::expected`.

## Fix

1. [A seal](../debts-of-a-show.md#the-seal). The verdict also names each machine that it did not hear.
2. `--without` closes a stopped machine that has said that it was retired. That counts while its cameras are off and others are on.
3. It waits, and names the camera.

## Test

`LaterDay` and `Finish.WaitsForWhatAnEncoderMayStillHold`.

## Cost

One duration, `kTimeToPackUp`, which can only make a verdict stricter. A dead encoder behind UDP needs its camera turned off.
