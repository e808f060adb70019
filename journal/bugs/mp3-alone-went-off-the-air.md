# Sound alone in MP3 went off the air after 3 s

## Found by
A model that tested the media commands.

## How it showed
`ingest` said that true stamps had fallen behind their arrival, and `serve` got nothing more.

## Cause
An MP3 encoder keeps a frame until later ones have filled it, so its delay rose by 47 ms as its reservoir filled. Any lasting rise was taken for a slow clock.

## Fix
Each frame says how far back its data begins. That gives the least and the most that the encoder can have held it, and the test for a slow clock allows for just that.

## Test
`test_mp3_alone_stays_aligned_as_its_reservoir_fills`.

## What was tried
Forgiving any step in the delay would also forgive lost samples, which do put counted stamps wrong.

## Cost
Sound of another codec beside an MP3 track, with no picture, may drift by that holding time before it is doubted.
