# A replay jumped to 1970 when the multiview restarted

## Found by
A model that tested the multiview in a browser.

## How it showed
It happened at 8 of 14 restarts.

## Cause
A multiview that has had no group yet sends a live edge of 0, and the page holds its clock to the edge.

## Fix
The page keeps its edge until it is told a real one.

## Test
`test_a_replay_keeps_its_place_without_an_edge_and_behind_the_history`.

## What was tried
Sending nothing until there is an edge was considered. That record is also how the page knows that the multiview is alive.

## Cost
None.
