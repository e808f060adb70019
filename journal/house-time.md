# House time

## The problem
Encoders need a clock from somewhere. And a far site had to declare its path's asymmetry, which nobody knows, even where GNSS gave it the time to microseconds.

## What a reference is used for

| Option | Verdict |
| --- | --- |
| Cluster time is the reference | Its steps and outages would reach every frame's order, and handovers would need a second set of rules |
| Measure the asymmetry once, and declare that | A change of route would go unseen |
| **Both ends read their references, which takes the path out of each round trip** | The estimator sees a LAN, and nothing else changes. The shortened trip lies within the real one, so a reference can never overrule a round trip. |

## Where it is read

| Option | Verdict |
| --- | --- |
| The system clock, with the kernel's error | No test may set that, so it could not be tried |
| The system clock, with a declared error | Kept for ptp4l. It does not show a lost lock. |
| **NTP from a nearby server** | It states an error that grows when its source is lost, and an appliance or a chrony that sets no clock will do |

A server that names its own crystal, or an agent, as its source is refused, since it states no real error.

## Checking it
That no packet arrives before it was sent catches only errors larger than the path's delay. Within that, a wrong step would look like a step of the machine's own crystal, and be followed.
But a queue only slows a direction, and a quicker route shortens the round trip as well. So a direction that becomes quicker than in the best ten seconds, by more than the round trip did, shows a reference that has moved.
A route that trades one direction for the other looks the same, and is doubted too, until a restart.

A reference that crept by 20 ppm first left the clock certified while over 2 ms out. The guess was that it coasted on the wrong rate, so it now forgets all that it learnt. That changed nothing: the best spell had been the first, whose wide error from start-up hid the creep. A surer spell now replaces it.
Forgetting also showed that one jittery packet on a new route could pass for a move. Such packets are now only left unused, and the verdict waits for ten seconds of them.

The tests have a path of 45 ms out and 25 ms back, with 4 ms of jitter and 2% loss, and references that state 0.1 ms.

## Serving
The agent serves the cluster's time of day, and tells `ingest` what it served, so neither the machine's own clock nor the agent's error comes between the two.
A smoother line of the agent's own would be easier to follow through a slew, but two agents would then give one exposure two timecodes.
