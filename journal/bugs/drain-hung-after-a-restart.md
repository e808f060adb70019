# `drain` never returned if its node restarted

## Found by
A model that tested upkeep.

## How it showed
The command still ran 60 s after its node had crashed and come back.

## Cause
A node forgets the order when it restarts, and the command never asked whether it was still draining.

## Fix
The command asks the node each second, and fails once it is not.

## Test
`test_drain_called_off.py`.

## Cost
None.
