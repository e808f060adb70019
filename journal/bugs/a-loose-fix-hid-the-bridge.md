# A loose fix hid the tighter line across a long cut

## Found by

A model that tested clocks and eras.

## How it showed

After a cut of two minutes, 7 of 18 machines had up to 29 `unsynced` frames, some 30 s before their return.

## Cause

The line between both ends of the cut was asked only where no fix was certified. At the edge of its reach a fix is certified, but loose.

## Fix

The tighter of the two is taken.

## Test

`LongSilence.IsTimedThroughoutAsTightlyAsItsTwoEndsAllow`.

## Cost

None.
