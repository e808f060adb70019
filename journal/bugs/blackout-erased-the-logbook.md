# A power loss at every node erased the events, and whom `finish` must wait for

## Found by
A model that tested the operator's tools.

## How it showed
After all nodes restarted together, status had no events. A machine that had been cut off, and that no show file named, was forgotten, so `finish` did not wait for its spool.

## Cause
Logbooks were only in memory.

## Fix
Each page writes its logbook beside the ring every 2 s, off its own thread. The stored one also has the machines that may hold frames and the recorders that are behind, since they can die with the nodes. Who was running is taken from a disk only if no page has watched since, and none has a later disk. `finish` reads the logbooks at each look.

## Test
`BlackoutTest.*`.

## What was tried
Taking every stored logbook as it is would make a node that was away for an hour report a recorder as silent that had long since said goodbye. Taking only the newest logbook fails when two wiped nodes start first. Each logbook therefore states the spell that its observer cannot speak for.

## Cost
A new file, and a small synced write every 2 s. Pulling the power in mid-show now leaves problems to dismiss, unless the same machines come back. A node with `--status off` keeps no logbook, and what began in the last 2 s before the loss is not known.
