# Outputs on links that are nearly full

This was measured with CUBIC and frames sent a fixed time ahead. Stores now [send by deadline](../docs/architecture.md#one-failover).

## Problem

Fetching a late frame from its other holder hides a dead or slow node. When every node's link is busy, it does harm. We ran
the 240-camera show under `sim` with node links capped, and throttled them all for 2 s. The show never recovered: each late
frame was sent twice, so the queues that made it late stayed full. With every link queued, one is always ahead of another, so
an output that fetches whatever is 100 ms behind the other holder's notice fetches everything: 17,423 changes of source in 30 s.

## What we tried

The share of timely frames released, with links of 2,900 Mbps, which the show alone fills to about 97%:

| Step | Released | Changes of source | Also |
| --- | --- | --- | --- |
| Do not fetch early what only waits in a source's queue | 67.7% | 8,319 | Enough to recover at 3,200 Mbps (`tests/scenarios/full-links-recover-from-a-backlog.toml`) |
| Also fetch only over a link that has had no queue for 5 s | still failed | 2,091 | Left out |
| Ask only for headers of frames that would fall due in the queue | 100% | 1,788 | Wrong: with one node trickling, its header stood for the frame, and 26 timely frames were withheld |
| Treat such a header as "not from here", and fetch the frame elsewhere | 99.94% | 2,970 | Unsafe: one slow round trip, even the output's own fault, would shed frames on every link |
| Shed only for a queue that has stood for 250 ms | 91.6% | 6,607 | Outputs moved together, and filled the next node's link |
| Fetch, but keep a source that is only queued, up to 1 s | 99.2% | 165 | Kept |

## Choice

The last row. It still loses frames for some seconds after an overload at 97%, but it recovers, and it cannot cost a frame on a
network with room. A show needs that room anyway, to carry a failed node's share.

## A wrong guess

A five-minute drill on 3,200 Mbps links withheld 34% of its timely frames, and we took it for the same collapse. It still
withheld 21% after these changes, from its very first frames, and only at the widest outputs. The drill's capped link took just
2 ms of traffic ahead, which is less than a node's turn, so it stood idle and carried far less than its rate. With 16 ms, the next
two 30 s runs, both on a busy machine, withheld 0.2% and nothing.

## Nodes that stall

A node that is short of CPU does not queue. It goes silent and then answers everything, which looks like a death each time.
We paused all three nodes for 200 ms about three times a second, in `sim`. Calm, each sends 2,500 Mbps.

| Grace before a fetch | Frames delivered twice | Mbps out |
| --- | --- | --- |
| Always 100 ms | 234,745 | 3,445 |
| 10 ms more for each frame that came twice, past the first 20, up to 400 ms | 63,842 | 2,808 |

The first 20 are free, so one pause does not slow the next failover. Links that are simply too narrow are no cliff: at 72%,
88% and 100% of the show's rate, live outputs got 45%, 69% and 81% of their frames, and recorders got all.
