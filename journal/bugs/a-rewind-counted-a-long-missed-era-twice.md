# A rewind reached 10 s too far across a long era that a machine had missed

## Found by
A model that explored simulated shows (seed 5001522 with `--blackouts`).

## How it showed
After two restarts of all nodes 12 s apart, a replay began 10 s earlier than it was asked to.

## Cause
A machine that was paused through the era between them measured both jumps as one. Only the lengths showed such an overlap, and they cannot once the missed era has lasted longer than its own jump.

## Fix
A clock knows which era it measures from. It keeps a measurement to itself if the view lists a jump in between that would still count.

## Test
`rewind-across-a-long-era-that-was-missed.toml`.

## What was tried
Naming the former era in the probe was weighed on paper. The clock has the view's skips already, so no message had to change.

## Cost
Such a skip stays unmeasured, unless another clock knew both eras.
