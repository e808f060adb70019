# A distant site's jitter looks like a queue

## Problem

Ten cameras, half of them 60 ms away, on separate machines with 1% loss and an MTU of 1500. One run at a28d353 had held through a power loss, with a freeze of 2.0 ms.
On another set of machines, five runs of five at ff356c6 withheld 3,236 to 24,000 of 48,000 frames as `unsynced`, from the first frame on.

We first suspected the change that keeps a distant agent's link quiet. But an older build beside it was also unlocked after 18 s, in two runs of three.

A declared asymmetry is of use only once the idle round trip is known. An agent takes its least round trip for that when, three seconds running, a third of its probes come within 0.5 ms of
their second's least. A trace showed 0.4 to 1.7 ms on this path, with no traffic on it.

## Options

| Limit | Locked before the show, after 18 s | Cost |
| --- | --- | --- |
| 0.5 ms | 0 of 2, and 0 of 7 before the trace | Cameras stay off the air |
| 1.5 ms | 3 of 3 | A standing queue in one direction, with up to three times as much jitter as now, passes for distance. Half its depth becomes a certified error. |

## Choice

The limit stays, since a gap is better than a wrong time and we have not measured how often the wider limit gives one. The agent cannot tell the two apart from probes alone.
The better design is to tell it: a declared idle round trip beside the declared asymmetry would need no test of steadiness, and would let it lock on a full link too. That is not built.
