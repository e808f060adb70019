# An agent that restarted inside a cut was silent for good

## Found by

A model that tested saving.

## How it showed

A machine was cut off for 6 s, and its agent was killed and started again meanwhile. Status then listed the machine twice, one of them silent, and `finish` never said safe. It showed in 3 of 4 runs.

## Cause

The dead agent's last reports waited in its closed sockets, and arrived when the link came back. Nodes dated them on arrival, so it seemed to have run beside its successor, like a cloned machine.

## Fix

A node dates a report by its sender's uptime since the one before, unless the two came as far apart as they were sent. It also keeps a newer report when an older one turns up on another link.

## Test

`ReportBoardTest.AnAgentThatRestartsInsideACutTakesItsOwnPlace`.

## What was tried

Dating every report by uptime would leave a virtual machine that had been suspended looking silent for ever, since its clock stands still. `AMachineWhoseClockStoodStillIsOnlineAgain` guards that.

## Cost

None.
