# Wiped or restored disks hid whole runs

## Found by

`sim --explore --blackouts`, seeds 9835 and 9845.

## How it showed

While an output was stopped or cut off, a camera had a whole run. Then every node came back on an empty or an old disk, and the camera's agent died too. Neither live nor complete outputs gave a gap for it.

## Cause

A tenure's runs are numbered without holes, but tenures are not, and every record of this one was gone. A live output gave its gap of run 0 only if it had been stopped, and judged
by instants whether the stores had started since, which a new era upsets. A complete output had no such gap before its close.

## Fix

Nobody can name the run, so the output gives a gap of run 0 when there is evidence that the nodes have forgotten something. It is `missed` at a live output, and `lost` at a complete one.

| Evidence | Live output | Complete output |
| --- | --- | --- |
| The last run that the output had frames of is gone, though the history reaches back to it | A store that has caught up finds no such tenure in its catalog | Every member answers, and none has an entry of it |
| The nodes know an agent's process, and an earlier one with its spool, but not the one between | The store says so with that camera's first run | The reader does, if an era has begun since the subscription |

## Test

The scenarios `wiped-nodes-forget-a-run-while-outputs-are-stopped` and `old-disks-forget-an-agent-while-outputs-are-cut-off`.

## What was tried

- **A chain of witnesses.** An output was sure while some store had run since it was last sure, and gave the gap at the next tenure otherwise. But every take is a tenure, so a calm restart between takes would give a gap.
  It also missed 9835, because a store calls an agent alive while it only asks for the name.
- **Going by the reader's own catalog.** In 9835 the reader had heard of the lost process, but not yet of its runs. It now asks a node for every manifest when it connects, to learn which that node lacks.

## Cost

A reader that reconnects gets the whole catalog again. A take that leaves no evidence at all is [an assumption](../../docs/assumptions.md#disks).
