# Some formats of sound had no silence to fill their holes

## Found by
The known issues. A test of every form that `ingest` takes showed which: Opus in packets of 7.5, 12.5, 15, 25, 30 or 50 ms, and layer II at 12 kHz or less. By reading, so did AAC whose channels only a list can state.

## How it showed
Later sound was early in editors that count samples, and streams had no silence for such a track.

## Cause
Silence came from libavcodec's encoders, which make only the usual forms.

## Fix
Silent frames of AAC, MPEG audio and Opus are written directly, from the camera's own frame. Only AC-3 still needs an encoder.

## Test
`Silence.IsMadeForEveryRateLengthAndSetOfChannels`, which decodes each.

## What was left
Sound whose times are only guesses wanders by up to 250 ms, so a shorter hole cannot be told from that, and is not filled.

## Cost
None.
