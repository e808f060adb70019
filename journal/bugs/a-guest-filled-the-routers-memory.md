# Any key could fill a router's memory

## Found by
A model that tested narrow keys and limits.

## How it showed
50 links with unfinished messages took 1,459 MiB.

## Cause
The router's listener set no limit on messages, which also exempts a link from its key's allowance.

## Fix
A message to a router has at most 4 KiB. The same links now take 5 MiB.

## Test
`RouteDesk.GathersNoMessageThatIsFarLargerThanARequest`.

## Cost
None.
