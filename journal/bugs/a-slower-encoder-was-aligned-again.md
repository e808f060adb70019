# An encoder that had slowed was aligned again, wrongly

## Found by
A model that tested clocks and the time of day.

## How it showed
A library camera with a declared delay began to hold its frames 14 ms longer. From 28 s later it joined the next exposure's groups, with a bound of 1 ms.

## Cause
The quickest hand-over loosens by one part in 2,000, to follow drift. In time that swallowed a step of any size.

## Fix
`SlowdownWatch` takes the least lag of each 1.5 s, and the drift as the median slope between those. It sums what the drift does not explain, and that sum is in each frame's bound until the encoder is quick again.

## Test
`SlowerEncoder` in tests/capture, with four steps and three drifts.

## What else was weighed
`ingest`'s `ArrivalFit` has such a test, but it holds frames for at least 0.4 s while it measures, which a library camera does not do. Without the loosening, a camera whose clock drifts would fall out of groups.

The first version summed every step over 0.75 ms. A tester showed that plain jitter then added up, and darkened a camera within a minute. A step must now stand out from the scatter of the quickest frames, and a slowdown that eases off is noticed.

## Cost
Such a camera no longer returns to groups by itself while it stays slow, or after a drop that its stamps hide. It must be restarted. A step of under 1.5 ms, plus twice that scatter, is not seen, nor one of under 6 ms for each minute of a silence that it falls in.
