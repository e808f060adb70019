# The router sent no silence before its first cut, or to a key that lists its cameras

## Found by
A model that tested the clients.

## How it showed
A stock ffmpeg that remuxes froze for 10 s, waiting for sound: when a camera's sound stopped on a router that had restarted, and after a route to a camera whose sound the key did not list.

## Cause
Silence was made only after a cut in the same process. It also went under the new camera's track name, so it was withheld like that camera's own sound.

## Fix
Silence fills any sound that has been heard. Readers share a muxer only if their keys cover the same cameras, and that muxer puts silence in the place of sound that they may not hear.

## Test
`Splicer.FillsMissingSoundBeforeAnyCut` and `test_pauses.test_a_reader_gets_silence_for_sound_that_its_key_does_not_cover`.

## What was tried
Passing on only the made-up silence would still freeze a reader when the camera has sound that its key does not cover. Swapping packets for one reader of a shared muxer would break its continuity counters.

## Cost
A stream is muxed once for each different list of cameras among its readers' keys.
