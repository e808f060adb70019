# A recorder that never had the cluster's time started afresh

## Found by
A model that tested the changes to recordings.

## How it showed
`record` was stopped while no node answered, and repeated. What had been captured in between was in no file and no row.

## Cause
The start was kept only in cluster time.

## Fix
The checkpoint has the machine's own time of day from the first moment. A repeated command goes back by as much as that clock has advanced, and a day at most.

## Test
`test_a_recorder_that_is_stopped_before_it_has_the_time_keeps_its_start`.

## What was tried
That clock is not trusted for a time, so only a span is taken from it. If it is set back in between, the start is late by as much.

## Cost
`record.state` has one more field, and a new recording two more syncs.
