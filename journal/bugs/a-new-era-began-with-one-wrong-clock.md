# A new era began with its conductor's wrong time of day

## Found by

A model that tested clocks and eras.

## How it showed

After all nodes restarted, frames of the first 3 to 5 s had the time of the one wrong clock, for good.

## Cause

Nodes told only their errors against a published time of day, so a new conductor had only its own clock to begin with.

## Fix

Beacons carry each node's time of day. A new line begins from the median if that is over 250 ms from the conductor's own. With only two of three seats up, there is no majority to outvote it.

## Test

`Day.ANewEraDoesNotBeginItFromOneWrongClock`.

## Cost

A beacon has 8 more bytes, appended.
