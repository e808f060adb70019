# The plugins played a click of old sound after each break

## Found by
A model that reran the check of `framealignsrc`'s silence.

## How it showed
When an encoder stopped during a beep, a piece of that beep came 1.5 s later, as the sound returned.

## Cause
The decoder overlaps each frame with the last, however long ago that was.

## Fix
After a hole of over 100 ms, the decoder and the resampler start afresh.

## Test
`SoundDecoder.PlaysNothingFromBeforeABreakAfterIt`.

## Cost
None.
