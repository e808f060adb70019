# An arbiter's answers cut coasting short

## Found by
A check from outside, which cut only the line between two buildings for 70 s, in 2 of 2 runs of real processes.

## How it showed
After 30 s, the building without the conductor called its own cameras `unsynced`, off and on: 4,400 of its last 9,900 frames. The log advised declaring the line, which was declared.

## Cause
We first guessed that the building's own nodes were to blame, since they still answer. It was the arbiter, 9.7 ms away.
Nothing is declared of that path, so its answers looked like ones through a queue. A clock may assume a steady rate for 75 s of silence, but not behind a queue, so it coasted for less than if nobody had answered.

## Fix
Where a line is declared, a node's or an agent's clock takes no time from an arbiter's answer whose round trip is over 4.8 ms. Such an answer is too wide to keep a lock. An output still takes it, and so does a distant site, which has declared its paths.
The advice no longer names a line that is declared.

Keeping the time through the arbiter would outlast any cut. That needs its two paths declared, and their errors add up, so it was not built.

## Test
`ClocksInBuildings`. Its clock lapsed 31 s into the cut before, and now lasts the 70. A moment 100 s into a longer cut is timed once the line is back.
With only 10 s in which to learn its rate, that clock lasted 19 s before and 51 s now.
The same cut of real processes, run once on three cores of a shared machine, then gave no `unsynced` frame in either building.

## Cost
That building hears of no handover until the line returns, as in any cut.
