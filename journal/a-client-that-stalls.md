# A plain client that stalls

Barriers have since left the nodes. The [gateway](one-way-to-deliver.md) treats a stalled client in the same way.

## Problem

A slow output must cost only itself. A library that stalls stops asking, so that came free. A plain client's barrier runs in a
node, and goes on without it. Reading the code showed two ways to hold frames, and a drill confirmed both: 240 cameras, and twelve
plain clients of 20 cameras, each paused for 12 s, a second after the last. Every promise held, so no check had noticed.

| A node's peak memory, one run each | Before | After |
| --- | --- | --- |
| Live clients | 2,331 MB | 546 MB |
| Recorders | 999 MB | 516 MB |
| Recorders, not paused | not run | 417 MB |

A live barrier kept asking for frames, up to 65,536 a camera. Only the link's 15 s of silence ended that, and not if the client still
sent Heartbeats. A recorder's barrier reads just a second ahead, but each frame from its own node pinned a shared block of 512 KB.

## Options

These were weighed on paper.

| Option | Against it |
| --- | --- |
| Drop the payloads that are too old | The headers still pile up. Age jumps with a new era, just when B-frames are owed their references. |
| Stop the credit | What is in hand still pins its blocks. |
| Close the link | A client that was merely paused gets an error. |
| **Keep only the cursor** (live clients) | The status page shows the output as gone until it asks again. |
| **Copy out of the block** (recorders) | One copy of the frames that come from the node's own store. |

Keeping only the cursor is what failover does already, so it needed no new rule in the barrier. It would do for recorders too, but
`finish` waits only for recorders that report, and would have stopped waiting for a slow one.
