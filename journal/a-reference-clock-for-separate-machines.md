# A drill on machines that share no clock

**Problem.** The checker needs true capture times, and genlocked cameras on different machines must expose together.
Separate machines have no common clock. Any of them may also lose power, from outside, in the middle of the run.

**No leader.** One process could steer the others and check rows as they come, as on one machine. But then a fault on
its links is a fault of the test, and 600,000 rows a second cross the network that is being measured. So shares know
only the scenario, the addresses and the start time. Each writes down what the checker would have been told, and
`drill-merge` replays those files in the order of time. The price: `node:timebase` and `node:busiest` cannot be
resolved, and the drain has a fixed length.

**The reference.** Taking the product's own cluster time would let it mark its own work. Taking the time of day rests on
a time daemon whose error is unknown. Each share therefore makes 100 round trips a second to one idle machine. The
quickest packet each way puts a hard limit on the error in that second. A weighted line through the last 30 seconds
steers true time, without jumps, because generators expose by it.

Correcting the rows afterwards would be a little more exact, but exposures on different machines would then drift
apart, and the show would not be genlocked. So a simulated machine's clock is derived from the steered line, and the
product sees the steering as a small wander in place of the real crystal's. Nodes keep their real raw clocks beneath
the scenario's drift.

**Measured,** between 4-core cloud machines with an idle round trip of about 1 ms: the bound was 0.56 to 0.72 ms in the
worst second of each of seven runs of the Kestrel show on ten machines, and about 0.5 ms in the median second. With 91 busy machines the worst second
reached 1.7 to 3.8 ms, and once 23 ms. The checker eases no limit for it.

A genlocked show's recorded spread (0.05 ms) says little here: it is the spread on each machine's own idea of true time.
The real spread may be larger by twice the bound.
