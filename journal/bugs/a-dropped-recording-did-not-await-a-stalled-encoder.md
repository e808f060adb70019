# A dropped recording did not await a stalled encoder

## Found by

`sim --explore 1 --recordings --show-file --seed 110900324`.

## How it showed

A recording left the show file while its encoders were stalled. Its folder never got the 6 s that they handed over later. The nodes kept those frames, and `finish` never said safe: it asked for a run that no gateway would start.

## Cause

A recorder takes a camera that is silent across its end for a still, exits with 0, and leaves it to a person to repeat the command. A retired recording did the same, and its gateway then forgot it.

## Fix

A retired recording is not whole while only silence puts the rest of an open run after its end, unless the encoder has said that it holds nothing.

## Test

The scenarios `show-drops-a-recording-while-an-encoder-stalls` and `show-restarts-while-a-dropped-recording-awaits-an-encoder`.

## What was tried

Waiting alone failed the second scenario. A restarted recorder's query had an end, so the listing left the silent rest of the run out. A retired recording's query now has none.

## Cost

If an encoder is silent and does not say that it is still, the last run goes on, with fragmented files, until the camera sends again or its run ends.
