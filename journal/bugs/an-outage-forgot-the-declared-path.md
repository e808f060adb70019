# A path that returned slower after an outage was aligned

## Found by
A model that tested the fix for [slower paths](a-declared-delay-hid-a-later-arrival.md).

## How it showed
With a declared delay, a path came back 110 ms slower after 9 s, and its frames were aligned with times 110 ms wrong. So were those of a path that slowed in its first 2 s.

## Cause
Silence threw away the line under the quickest arrivals. And a line of under 2 s was never compared with the next, since its slope is unsure.

## Fix
Silence keeps the line, unless the stamps jump or the stream states another rate. Each line knows how unsure its slope is, and a step counts if it is more than that explains.

## Test
`test_a_path_that_returns_slower_after_an_outage_is_not_aligned` and `DeclaredDelay.APathThatSlowsInTheFirstTwoSecondsIsAGap`. `DeclaredDelay.ADropInTheFirstTwoSecondsAndTheDriftOfALongOutageHeal` guards the other side.

## What was tried
Adding the doubt to the usual tolerance let a step of 20 ms pass for a dropped frame at 60 fps, so the larger of the two counts.

## Cost
[A restart](a-restart-kept-the-slower-path.md) must now be told from an outage. The doubt [grows with the outage](wander-was-carried-over-an-outage.md). A new SRT connection still starts afresh.
