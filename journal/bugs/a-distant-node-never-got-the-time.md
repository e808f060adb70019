# A node at another site never got the time

## Found by
A model that tested time.

## How it showed
One node was 8 ms of round trip away, with `declared_asymmetry_ms` in every machine's settings. It stayed "waiting for the cluster's time", so it was never ready, and a restart of the nodes in turn could not go on.
With all three that far apart, each conductor abdicated at the start, and each change of conductor jumped.

## Cause
A node's clock was started without the declaration. And a conductor gave up after 2 s without a follower, while a distant clock needs 3 to 6 s to learn its idle round trip.

## Fix
A node's clock takes the declared asymmetry. A conductor that has such a declaration waits 15 s for a follower, unless some other node has a quick link, which then had better conduct.

## Test
`DistantNodes`, with one and with all three far away, through a restart in turn.

## What was tried
`declared_round_trip_ms` is not passed on, since a node's path changes with the conductor. Counting a distant round trip as quick was weighed on paper: it would keep a lone distant node in office, far from every agent.

## Cost
None.
