# An unsynced camera's sound was recorded 0.65 s from its picture

## Found by
A model that tested the media commands.

## How it showed
With `-muxdelay 0.1`, the file's sound was 655 ms earlier against the picture than in the stream.

## Cause
Each track's time was guessed from its own arrival at the agent, and the first pictures are held while their rate is measured.

## Fix
Sound with no time keeps its distance from the picture on the stream's own timeline. The same run is now 7 ms out.

## Test
`test_sound_keeps_step_with_a_picture_whose_time_is_guessed`.

## What was tried
Following `ingest`'s own guess for the picture left 540 ms. That guess is 8 s early, and the agent replaces it with its own, so the sound must follow the agent's.

## Cost
None.
