# Restarting an encoder did not bring back a camera whose path had slowed

## Found by
A model that tested the clients.

## How it showed
With a declared delay and stamps from a clock, the camera stayed `unsynced` after the restart that `ingest` had advised.

## Cause
Only a jump of the stamps, or 8 s of silence, counted as a restart. Silence no longer does, since it may be [an outage](an-outage-forgot-the-declared-path.md).

## Fix
MPEG-TS shows a restart: after a pause, a keyframe comes first, and the counters of its PID and of the table of programs have begun again.

## Test
`test_an_encoder_that_restarts_on_a_slower_path_is_aligned`.

## What was tried
A keyframe alone is no sign, since one outage in each GOP's length ends on one. Nor is a new phase, since a camera keeps its own through its encoder's restart.

## Cost
A muxer that starts its counters elsewhere, or marks no keyframes, needs `ingest` restarted.
