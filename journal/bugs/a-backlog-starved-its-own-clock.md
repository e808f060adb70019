# An agent's backlog starved its own clock

## Found by
A model that tested the core.

## How it showed
On a narrow uplink with a queue of 200 or 300 ms, a machine that was sending a backlog lost its lock after about a minute, and its live cameras went dark.

## Cause
The backlog pauses for 120 ms each second, which does not empty such a queue, so no probe gave a fix.

## Fix
Once the clock's bound has loosened by 0.5 ms, the backlog waits for a fix, for up to 5 s.

## Test
`ClockLull` in tests/show. Both of the tester's runs on real processes passed once after the fix.

## What else was weighed
A simulated uplink of 5.8 Mbps for four cameras of 2 Mbps, with a queue of 300 ms, still starves the clock. There the agent takes the uplink for up to 9.4 Mbps and keeps too many cameras live, so it sends almost no backlog to hold back.

## Cost
If the queue is another's, the backlog pauses in vain for a fifth of the time.
