# A replay stood still for 10 s where a new era began

## Found by
A model that tested the clients.

## How it showed
All nodes restarted during a take. A replay of 8 s took 18.6 s.

## Cause
It was stamped and paced by cluster time, which jumps there.

## Fix
A replay leaves out the time that eras have skipped since its start.

## Test
`TsTimeline.AReplayLeavesOutTheTimeThatANewEraSkipped`.

## What was tried
The time of day would do too, but it also steps when a clock is set. Live streams keep the jump, so that all of them agree.

## Cost
None.
