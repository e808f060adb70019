# Nodes without pages forgot a silent machine

## Found by
A model that tested the operator's tools.

## How it showed
With `status = "off"`, and after the nodes had restarted in turn, `finish` said safe while 363 frames were only in a dead machine's spool.

## Cause
The logbook was kept by the page's thread.

## Fix
That thread runs without a page too.

## Test
`test_a_death_outlasts_restarts_of_nodes_that_have_no_pages`, which failed before the fix.

## What was tried
Nothing else.

## Cost
A node without a page asks the others for their reports once a second, and writes a logbook, as the others do.
