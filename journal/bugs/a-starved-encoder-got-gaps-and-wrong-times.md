# A starved encoder's frames were unsynced, or aligned with wrong times

## Found by
A model that tested the media commands.

## How it showed
An encoder that ran for 15 ms at a time lost seconds of good frames as `unsynced`. A model of it then showed worse: in 2 runs of 5 with a dropped frame, and some without, aligned times were 4 to 30 ms wrong.

## Cause
Stamps that come in bursts were read as a rate that varies. And when none had caught up for 36 frames, the earliest was taken for a new phase, however late it was.

## Fix
Bursts leave the rate as it was known. Among bursts, a new phase needs four stamps that are equally early. Until then frames wait for the stamps to catch up, and after 72 they are doubted.

## Test
`Retimer.FramesThatAStarvedEncoderStampsInBurstsKeepTheirTimes`.

## What was tried
Only keeping the rate would have let more wrong phases through. The frame before a drop, stamped just a period late, is the twin of the dropped one, and still passes.

## Cost
Frames for which no stamp catches up within the delay are `late` at live outputs.
