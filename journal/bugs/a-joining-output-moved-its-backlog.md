# A joining output moved its backlog from store to store

This bug is rarer, and still open.

## Found by

The explorer.

## How it showed

An output that joined on a link of 1.5 times its need lost timely frames in 14 of 60 joins.

## Cause

Its first second of frames is a backlog, so its source reported a queue. The output took that for a busy node and moved the camera, though the queue was on its own link. Frames that were already on their way were then fetched again, 200 in one run, and took the room in which the backlog would have drained.

A far link had a like mistake. When a node joined, the padding that warms its new link went on at full speed behind a narrow port, and held up all the other links for a second.

## Fix

A camera does not move while even the quietest link is 40 ms behind, unless other outputs fill its source's wire. Warming up ends once the round trip shows a queue. Of the 60 joins, 6 still lose frames.

## Test

`output-joins-on-a-tight-link` and `far-narrow-link-through-other-faults`, in `tests/scenarios`. Both seeds failed without it.

## What was tried

| Attempt | Joins of 60 that fail |
| --- | --- |
| No moves while the output is catching up | 12, since the first move comes before it can tell |
| No padding for stand-ins in the first 700 ms | 13 |
| Both, with the fix | 4 |
| All that, and no moves in a link's first 2 s | 1, but a hot camera's many outputs must spread sooner |

Without the exception for a full wire, outputs behind others' queues stayed with a throttled node, and shed cameras.

## Cost

An output that is behind others' queue of over 40 ms does not help to even out the nodes' load. It still leaves a source that fails to deliver.
