# A picture that spanned two PES packets was lost at the end, or cut by `--no-hold`

## Found by
A model that tested ordinary streams.

## How it showed
From a muxer that splits large frames, 359 of 360 pictures were recorded. With `--no-hold`, the first frame that was large enough to be split went out as its first part.

## Cause
Once a sender had paused within a picture, no pause was trusted to end one. Before that, every pause was.

## Fix
Muxers split at one size. After eight splits of one size, a packet of another size ends a picture. `--no-hold` holds any frame that is as large as the largest so far.

## Test
`SplitPictures.*`.

## What was tried
Keeping any last picture would pass half of one from an encoder that was killed.

## Cost
`--no-hold` waits a period for each frame of record size.
