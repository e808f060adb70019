# Recorders passed a take that began in a cut, in four more ways

## Found by

Models that tested the core and the clients.

## How it showed

Each time, hundreds of saved frames were called `late`: with five nodes after an agent had restarted; at an output with a `rewind`; a minute after another machine had died; and when the recorder had been cut off too.
With five nodes, an idle agent that crashed and came back also stalled recorders for minutes. Repair overtook a waiting recorder that had a `rewind`.

## Cause

- An idle agent called only three stores, so the others could neither miss it nor hear it return.
- Any `rewind` made an output a replay for good, which waits less and gives way.
- Stores tell of the oldest silence, and when that was 75 s old the recorder jumped to the present before it was told of the next.
- An agent holds a name for up to 700 ms before it numbers a run. Only the memory of its silence covered that, and a recorder that had been cut off had none.

## Fix

An agent keeps a link to every member. A rewound output is a recorder once it has caught up. A recorder stays 75 s behind until the stores stop telling of a silence.
One that has been out of touch waits 5 s for an agent that has the name and no run.

## Test

`IdleCameraOfManyNodes.*`, and `IdleCamera.ARewoundOutputThatHasCaughtUpWaitsAsARecorderDoes`, `AnotherMachinesDeathDoesNotShortenTheWait` and `RecordersThatWereCutOffWithTheMachineWaitForItsRun`.

## What was tried

One positive fact could replace these rules: each agent says up to when it has announced all of its runs. It was not built, since an agent does not know what its encoders still hold, and every agent would need the upgrade first.

## Cost

Each node has a link from every agent. The wait for an unrelated machine is 5 s longer. An output with a `start` is still a replay throughout.
