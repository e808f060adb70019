# A relay took back its answers

## Found by
Explorer seed 7033, with `--sites --racks --networks`.

## How it showed
For 150 ms after a relay took over, groups said `blind` where a `late` mark was owed.

## Cause
A relay's answer counts for less by how far it is behind the nodes. Just after a takeover that figure can be very large, and it moved the time that the relay had answered for backward, until the next credit.

## Fix
That time no longer goes back for a relay's lag.

## Test
`scenario.relay-takes-over-beside-a-dead-rack`.

## Cost
None.
