# A time of day that moved at a restart damaged files

## Found by
A model that tested clocks.

## How it showed
Nodes came back with clocks 5 s ahead. A recording held one picture for 5 s, and listed a false hole. A step back squeezed 24 pictures into no time.

## Cause
The writer took the whole step at a new era for the era's jump.

## Fix
What the step has beyond the measured jump begins a new file, if it is over 20 ms. Neighbouring pictures are compared across the jump, so a smaller slip is no hole.

## Test
`FileTimes.ATimeOfDayThatMovesAtARestartBeginsAFile` and `ASlipOfOneFrameAtARestartIsNoHole`.

## Cost
None.
