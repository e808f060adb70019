# Pictures that had waited for sound which a relay stripped were aligned wrongly

## Found by
A model that tried `ingest` with models of muxers.

## How it showed
With a declared delay, 12 of 240 modelled streams had aligned pictures that were 6.8 to 8.6 ms off.

## Cause
Several tracks beat against the pictures, so the quickest frames take up to 30 s to show. With the tracks gone, `ingest` waited for that only if under one frame in six was quick.

## Fix
It also waits if a quarter of the frames are over 10 ms behind the quickest, and nine in ten within a frame of sound. None of the 240 is now 4 ms off. This was not tried with a real relay.

## Test
`DeclaredDelay.PicturesThatWaitedForSoundWhichARelayStrippedAreNotAlignedWrongly`.

## What was tried
Without the upper limit, MPEG-TS in RTP stayed out of groups, since its pictures wait for the next to fill their last packet. A test of whole streams caught that.
Asking that half of the frames be that late would spare more plain jitter, but left 8 of the 12 wrong.

## Cost
A camera with no sound, on a path that jitters by about 13 to 35 ms, is `assumed` for its first 30 s.
