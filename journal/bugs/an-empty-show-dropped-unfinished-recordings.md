# A show of nothing dropped its unfinished recordings at a restart

## Found by
A model that tested the operator's tools.

## How it showed
The show file was cut down to a comment while a recording waited for a machine, and the gateway restarted. The recording lacked 243 of 375 pictures, and status called the gateway silent for ever.

## Cause
A file of only comments is taken for no show at all, so the list of unfinished recordings was never read.

## Fix
It is read in that case too. A gateway that had a show reports that it is back.

## Test
`test_a_take_that_is_behind_is_finished_though_the_show_is_now_empty`, which failed before the fix.

## What was tried
Nothing else.

## Cost
None.
