# One rack never saved without a conductor

## Found by
Five of about 300 new shows of `sim --explore --buildings`. In the simplest, seed 121000127, the arbiter is drained and a building is then lost. The other's frames stayed in their spools for good.

## Cause
[An earlier fix](an-old-view-let-one-rack-save.md) began the 5 s wait for another rack again whenever the agent was out of touch. With no conductor no node renews its view, so the agent drops each link for being stale, and is out of touch while it calls the dead ones. The wait seldom ran out, and saving stopped again when it had.

## Fix
Only the stores' own answers decide that wait. In a cut from every node none answers, which already begins it again. Absent members still count while the view may be old, and that fix's scenario passes.

## Test
The scenario `building-is-lost-after-its-arbiter-has-left`. All five seeds pass, as do 50 new shows each of buildings and racks.

## What was tried
Keeping the last link that is up was turned down by reading: dropping stale links is how an agent notices a cut within 4 s.
