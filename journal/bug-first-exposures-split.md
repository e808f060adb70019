# The first exposures of a rate split between groups

This bug is still open.

## Found by
A model that drew simulated shows with long stops.

## How it showed
Declared genlocked cameras that began over 3 s into an era had their exposures split for up to 2 s, in 60 of 300 seeds of `tests/known_issues/first_exposures_split.toml`.

## Cause
Until a rate has a beat, frames go on a nominal grid. An exposure that lies near the edge of a tick's window fits it by one machine's bound, and not by another's.

## What was tried
A declared camera's first frames waited for their rate's first beat, which then reached back, as in an era's first 3 s.

| Shows that fail | Before | With the wait |
| --- | --- | --- |
| That scenario, of 300 | 60 split | 0 |
| With encoders that buffer up to 2 s, of 100 | 16 split | 0 |
| With one of the genlocked cameras undeclared, of 100 | 19 split | 58 split |
| With a live output whose delay is 200 ms, of 100 | 0 | 100 withhold the first GOP |

An undeclared camera does not wait, so its frames are on the grid while the others' are on the beat. If every camera waited, every output with a short delay would lose the first GOP of each new rate, since an agent does not know its outputs' delays. The change was undone.
