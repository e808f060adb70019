# Sound that ingest refuses stalled each replay

## Found by
A model that tested the clients and connectors.

## How it showed
`serve --start` took 5 s longer for a camera with E-AC-3.

## Cause
A refusal is an open run with no frames, and the replay waited its patience for that.

## Fix
A replay asks for a track whose runs are all empty only once one of them has a frame.

## Test
`test_sound_that_ingest_refuses_holds_up_no_replay` in `tests/media/test_replay.py`.

## Cost
None.
