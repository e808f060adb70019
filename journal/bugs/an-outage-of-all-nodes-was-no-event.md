# An outage of all nodes was no event

## Found by
A model that tested the two pages.

## How it showed
After all nodes had been down for 20 s, the events said only that each camera "sent no frames for a moment".

## Cause
Only the nodes' own pages keep events, so nobody saw the outage.

## Fix
A page whose stored logbook is the latest, and lists machines at work, makes the time since then an event, `nodes_down`. Freezes that began in it are charged to it. Another page that heard a majority meanwhile refutes it.

## Test
`BlackoutTest.TheOutageIsOneEventThatExplainsItsFreezes`, and the three after it.

## Cost
None. Nodes that have all lost their disks still cannot tell of the outage.
