# A small step of the time of day changed a camera's period

## Found by
A model that tested clocks and the time of day.

## How it showed
After steps back of 6 to 10 ms, `ingest`'s aligned frames ran up to 2 ms early, with bounds of 1.0 to 1.4 ms.

## Cause
The cadence was read from the raw stamps, which have the step in them.

## Fix
When stamps move against their capture times, the cadence moves its earlier stamps along.

## Test
`Cadence.AStepOfTheTimeOfDayDoesNotChangeThePeriod`.

## Cost
None. A slew of 5,000 ppm or more is not taken out.
