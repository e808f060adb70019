# `--fps 59.94` was refused

## Found by
A model that ran two show days by the manual.

## How it showed
The manual writes rates so, and Python takes them, but `ingest` and `generate` did not.

## Cause
The option took only whole numbers and ratios.

## Fix
It takes decimals as Python does, so 59.94 is 60000/1001.

## Test
`FrameRateText.DecimalsStandForBroadcastRates`.

## Cost
None.
