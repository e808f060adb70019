# The first exposures of a rate split between groups

## Found by
A model that drew simulated shows with long stops.

## How it showed
Declared genlocked cameras that began over 3 s into an era had their exposures split for up to 2 s, in 60 of 300 seeds of the scenario `first-cameras-of-a-rate-begin-late`.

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

## Fix
With no wait it cannot be done, since any grid has an edge. So the price was accepted: every camera of a rate with no beat waits for it, in its take's first 3 s, and each frame for at most 1.2 s. Those frames are saved.
A camera that is declared free-running has no exposure to keep together, and does not wait. Every first beat now reaches back, which deleted the special case for a new era.

The wait is counted from a frame's arrival, where the other waits count from its capture. `ingest` sends its anchors only with the frames, so behind a slow encoder the frame would give up before the conductor had heard of its rate.

## Test
That scenario split on 15 of 100 seeds before, and on none after.

## Cost
An output with a short delay loses the first GOP of a rate that is new to the era, as in 3 of 300 `--edges` shows. The checker excuses that only after trouble in the cluster, and only if no camera of that family has run since.
