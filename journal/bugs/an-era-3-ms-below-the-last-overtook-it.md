# An era 3 ms below the last overtook it

## Found by

`sim --explore --blackouts`, seed 81000059.

## How it showed

Nodes came back on old disks. A complete output released three B-frames, and called their reference and the next 3 s of that machine `unsynced`.

## Cause

The new era began 3 ms below the former one's time. Once a frame of such an era has left, every frame of the former counted as earlier, whatever its time. Here another machine's frames reached back before the jump, and ran beside them.

## Fix

If the skip is measured, a frame of the former era is overtaken only if its time, moved by the skip, is before the last release.

## Test

`TrueOrder.AnEraThatBeganJustBelowTheFormerOvertakesOnlyFramesThatAreTrulyEarlier`. The seed's show has 764 fewer `unsynced` frames.

## Cost

Two lines. A larger step down can still part B-frames from their reference, which then goes to `to_decode`.
