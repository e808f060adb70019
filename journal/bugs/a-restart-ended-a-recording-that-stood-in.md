# A restart ended a recording whose successor had never begun

## Found by
A model that tested the operator's tools.

## How it showed
A recording was given a folder that could not be used, so the old one went on. After a restart of the gateway nothing was recorded.

## Cause
A replaced recording that was not running was always finished. After a restart none is.

## Fix
The `.takes` file says which recordings stand in for a successor, and those are started again.

## Test
`test_an_old_take_stands_in_for_one_that_cannot_start_through_a_restart`, which failed before the fix, and `test_a_take_that_ended_with_its_gateway_stays_ended`.

## What was tried
The first version went on with any recording that had not been given its end. By reading, that would have added today's pictures to yesterday's take whenever the cluster was slow to start. The second test guards that.

## Cost
`.takes` has one more list, which earlier releases ignore.
