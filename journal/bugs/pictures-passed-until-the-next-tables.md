# After an outage of bare UDP, damaged pictures passed until the next tables came

## Found by
The model that fixed [the hidden losses](hidden-losses-gave-damaged-pictures.md), as what that fix left.

## How it showed
An outage cost 16 whole pictures and a multiple of 16 packets. For up to 100 ms, pictures whose references were gone passed as good.

## Cause
Both the packets' counter and the pictures' numbers had come round. Only the tables' counters showed the loss, and they come ten times a second.

## Fix
After a pause in the stamps that is long enough for that, pictures wait for tables that came in the later half of the pause or since. If those show a loss, the pictures are dropped up to the next keyframe.
An encoder that only skipped frames has its tables due, so its pictures do not wait. None waits over 500 ms, or through another pause.

## Test
`HiddenLoss.NoPictureIsPassedBeforeTheNextTablesCanShowAnOutage`.

## What was tried
Nothing else. A loss within one picture of no stated length is still open, and so is one whose tables also come round, at 1.6 s with ffmpeg.

## Cost
After such a pause, a muxer that does not send its tables first has its next pictures held until it does.
