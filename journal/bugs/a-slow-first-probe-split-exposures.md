# A restarted agent's slow first probe split exposures

## Found by
A model that checked the product from outside, in 1 of 11 restarts of an agent on two cores, and in half of those inside a cut.

## How it showed
For up to 0.6 s, that machine's frames were 2.1 ms off with bounds of 3 ms, on a path of 0.04 ms. They left beside their exposure's group.

## Cause
The first probe waited for the agent's own start, in one direction. That is still good enough to lock, so every frame that had waited was stamped by it.
A better answer would not have helped either, since a moment was timed by the first fix after it.

## Fix
For 300 ms after its first answer, an agent's clock vouches for nothing until it is within 0.6 ms. Frames wait, as they do for any lock. Moments before the first second's fixes take the best of them.

## It moved beats too
`scripts/conformance churn --seed 40417` parted all cameras of 50 fps from those of 60, by up to 0.8 ms. A tick leans toward a declared camera that has little room, and one loose sample from a new agent was enough. The beat then moved 2 s later, when that clock was long since good, and back again.
A track of under 1.8 s whose bound is over 1.5 ms now has no say in a settled beat, unless there is no other. A distant camera that joins waits that much longer for the tick to lean.

| Four machines restart every 2.8 s, and their probes wait 4 ms for | Seeds that split before, of 16 | With the clock's wait | And with this, of 24 |
| --- | --- | --- | --- |
| 150 ms | 16 | 0 | 0 |
| 900 ms | 1 | 16 | 0 |

So the clock's wait alone made the second case worse, probably by moving a loose sample to just before a fit. The real `churn` then held in one run, on eight cores of a shared machine.

The checker excuses a machine's own frames for 5 s after its restart, and that hides a cost. With waits of 900 ms, 81% of all exposures are now in one group in seed 2, where 95% were. Every restart there errs the same way, so the tick that leaned for one probably served the next. With waits of 150 ms it is 100%, where it was 99%.
A longer wait for the clock would make such frames `unsynced`, which is worse than beside their group.

## Test
`restarting-agents-draw-a-beat-aside` has the waits of 900 ms. So it passes with neither change, and splits 10 exposures with the clock's wait alone.
`Clocks.SlowFirstAnswersTimeNoFrame` fails without either half of the first fix. Those real restarts were not run again.

## Cost
An agent that is over about 1.1 ms from the nodes locks 300 ms later. One that is far away took longer than that anyway.
