# A distant site's jitter looks like a queue

## Problem

Ten cameras, half of them 60 ms away, on separate machines with 1% loss and an MTU of 1500. Five runs of five at ff356c6 withheld 3,236 to 24,000 of 48,000 frames as `unsynced`.
We first suspected the change that keeps a distant agent's link quiet, but an older build was also unlocked after 18 s.

A declared asymmetry is of use only once the idle round trip is known. An agent took its least round trip for that when, three seconds running, a third of its probes came within 0.5 ms of
their second's least. A trace showed 0.4 to 1.7 ms on this path, with no traffic on it.

## What the test can buy

A one-way queue that never empties gives the very same stamps as a longer path with that much jitter, so no test tells those two apart. A test can only refuse the shapes that queues usually have.
The old one refused all jitter, and yet passed another sender's TCP, whose queue is smooth within a second. There are really three questions:

| Question | Answer now |
| --- | --- |
| How far above the floor is the least round trip? | As far as the eleventh least is above it. That doubt goes into the bound, and shrinks as probes add up. |
| Is the floor a queue of our own? | No: the agent sends nothing until it locks, and the least round trip to any node counts. |
| Is it somebody else's? | It is taken for one if a direction's lowest third spreads over 3 ms, or 1 ms more than the other's, or if the floor moves. Only a lopsided queue makes a clock wrong. |

A round trip that later undercuts the idle one now loosens all that was built on it. Before, a queue's end could squeeze the range around a wrong time.

## Options

| Tried | Result |
| --- | --- |
| The old test with a limit of 1.5 ms | Locked in 3 runs of 3, but passes a one-way queue with up to 4.5 ms of jitter, and still refuses a path with 3 ms each way. |
| The least round trip, with no doubt | Truth outside the bound on 4 of 300 seeds with 5 ms of even jitter, and on 80 with bell-shaped jitter, by up to 0.62 ms |
| The doubt above (chosen) | 0 and 37 seeds, by up to 0.43 ms; on air 99.99% and 99.8% |
| Twice the doubt | 0 and 17 seeds, by 0.29 ms; on air 99.6% and 95% |
| Also the sum of each direction's least leg | 0 and 22 seeds, by 0.30 ms. Dropped: one jump of a handover would have widened the bound for good. |
| `declared_round_trip_ms` | Needs no test, so it is built too. It is not required. |

Those seeds use up to the whole 3 ms that they declare. No probe comes near the floor of a bell, so no multiple of the doubt closes that row. With 1 ms of the declaration to spare, none of 200 new seeds is outside.
The manual states that as an assumption.

## Result

`clock_study "young wan"` scores from 5 s after the first probe. With 1 to 5 ms of jitter each way, it is on air 100% of the time on 40 new seeds of each shape.

On five separate machines at 5ba3a70, the show above held in 5 runs of 5 through a power loss. With 4 ms of jitter added and no fault, it held in 2 of 2, where e2d0c80 withheld half of its frames in its one run.
Without added jitter, e2d0c80 also held on that set.

**Price.** A one-way queue with 1.5 to 3 ms of jitter and a steady depth now passes for distance, as do queues of unequal depth both ways with up to 9 ms. A path whose idle jitter is more lopsided than 3 ms needs the declared round trip.
The wider bound also leaves a distant site less room, so handovers may branch an era more often.
