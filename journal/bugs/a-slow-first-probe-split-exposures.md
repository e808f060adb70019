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

## Test
`Clocks.SlowFirstAnswersTimeNoFrame`, which fails without either half. The real restarts were not run again.

## Cost
An agent that is over about 1.1 ms from the nodes locks 300 ms later. One that is far away took longer than that anyway.
