# Some events were doubled, or lost their worst words

## Found by
A model that tested the two pages.

## How it showed
One pause of an output gave two events, and so did a node that stayed down while the others restarted. A hold's event had its last words. A lost rack was not named.

## Cause
An output's slowness is shown for 10 s, which outlasted the 5 s in which it counts as part of a silence. No page watched during the restart. Of equally severe moments, the latest gave the words.

## Fix
Slowness is judged by when it ended. An outage of all nodes extends the events of those that are still down. A hold keeps the words of its least time left. A rack whose nodes are all down has a line.

## Test
`BlameTest.OnePauseOfAnOutputIsOneEvent`, `BlackoutTest.ANodeThatStaysDownThroughItHasOneEvent`, `BlameTest.TheEventOfAHoldKeepsItsWorstWords` and `Racks.OneWhoseNodesAreAllDownIsNamed`.

## Cost
None.
