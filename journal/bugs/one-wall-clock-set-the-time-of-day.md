# The conductor's wall clock alone set the time of day

## Found by

A model that tested clocks and eras.

## How it showed

One node's flat battery put every timecode ten minutes out. A lone step was followed if any other clock was 250 ms off. A clock that was slewed back to the truth dragged the day 251 ms away.

## Cause

The time of day steered only toward the conductor's clock. Any wrong clock counted as support for a step, and the remembered error went stale in a slew.

## Fix

It steps and slews by the median of the nodes' errors. A node that cannot tell counts as showing none, and an even count takes the smaller. An error counts only if it was measured against the present plan, or a step would be made twice.

## Test

`Day.AConductorThatBeganItFromAWrongClockIsOutvoted`, `Day.AnotherClockThatIsALittleOffDoesNotLetALoneStepIn` and `Day.AConductorsClockThatIsSlewedBackDoesNotDragIt`. Two `Eras` tests demanded the conductor's clock, and now demand the median within the same limits.

## Cost

An era still begins on its conductor's clock, so its first seconds keep a wrong time of day, and the step then begins a new file. Without a majority the time of day follows no clock. No format changes.
