# A second node that claimed a seat's address went unreported

## Found by
A model that ran the fix for [a second node of one name](a-second-node-of-one-name-went-unreported.md) on real processes.

## How it showed
A node that was started with a running seat's name and only `--listen` advertised the seat's address. Status and `check` showed nothing.

## Cause
The others told namesakes apart by address, so they took each beacon of the one for a restart of the other.

## Fix
Calls go to the advertised address, so only the process that is there answers them. One that goes on calling for over a lease, while another answers, is a namesake. The others ignore it, report it, and name it in their beacons. It then stops voting, and is not ready.

## Test
`Members.ASecondNodeThatClaimsTheSeatsAddress…`, `Members.AQuickRestartIsNoSecondNode` and `Preshow.ASecondNodeThatClaimsTheFirstOnesAddressFails`.

## What was tried
Only on paper. Believing a new process only once it has answered would slow every quick restart. Watching for two processes that take turns misses an order of beacons that repeats.

## Cost
A beacon has an appended list. Status cannot say where the second node runs.
