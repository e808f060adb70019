# A rewind reached 10 s too far

## Found by
A model that explored simulated shows (seeds 4006265, 4008150 and 4009007 with `--blackouts`).

## How it showed
After two restarts of all nodes, a replay of the last 6 s began 16 s ago.

## Cause
A machine that had been paused through the first new era measured both jumps as one. The first had been measured too, and the rewind subtracted both lengths.

## Fix
A rewind leaves out a skip that a later measurement spans.

## Test
`TimeOfDay.ARewindCountsASkipOnce…` and `rewind-across-a-skip-measured-twice.toml`.

## What was tried
Subtracting the first measurement from the second was weighed on paper. It would also save the frames of the era between them, which are now `unsynced`. But a measurement errs long on purpose, so the difference could err short, and that costs the order.

## Cost
None.
