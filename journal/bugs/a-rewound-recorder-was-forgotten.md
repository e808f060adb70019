# A recording that began with a rewind was forgotten in a power loss

## Found by
A model that tested the operator's tools.

## How it showed
After everything lost power, `finish` did not miss a recorder that had been started with `--rewind-s`. Its file lacked 153 of 406 pictures.

## Cause
It reported itself as a replay for its whole life, and the logbook leaves replays out.

## Fix
It reports what its schedule says, which is a replay only until it has caught up.

## Test
`NodeReports.ARewindIsAReplayOnlyUntilItHasCaughtUp`, which failed before the fix.

## What was tried
Nothing else.

## Cost
None.
