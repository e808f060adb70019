# Two hops to the time, on machines whose queues come and go

**Problem.** At 30 nodes on cloud machines, 185 exposures split and 96 frames were unsynced. The guess was that two hops are
simply too wide.

**Reproduced.** `cloud = true` gives every simulated lane spells of 0.2 to 4 s, with a queue of up to 10 ms and now and then a
floor, and slews every clock. The spells are a guess that fits the measured round trips, and are harsher than the real runs. With 30
nodes, 150 agents and 30 s (`tests/scenarios/thirty-nodes-in-a-cloud.toml`), 15 of 15 seeds failed. Width was not the main cause:

- **Agents crowded onto the conductor.** A client moves to a node that is twice as good, and the conductor always is. It took
  12,000 probes a second from 150 agents, each of which then had one path and no other to fall back on.
- **The estimate followed the middle of the range.** A queue in one direction moves that by half of the queue. An error of 1.3 ms
  beside a bound of 2.7 ms no longer fits the tick.
- **Short quiet spells were believed.** A floor that rose by under 0.5 ms passed for the clock. This put readings outside their
  bound, with three nodes too: [wrong times](clock-cases-that-no-probe-can-show.md) has the fix.

| Tried, with quiet directions off | Seeds that failed |
| --- | --- |
| Nothing else | 13 of 15 |
| The conductor gets only a ration, 5 probes a second from each agent | 7 of 15 |
| That, and the line moves only within what coasting allows (chosen) | 2 of 15; 1 to 3 of 30 in later variants |
| Instead, the line stays put while it is at least the least delay inside each limit | 1 of 30, but 30 of 30 with almost no ration: a wrong rate is never corrected |
| The ration only once an agent's bound passes 2 ms | 8 of 10: one hop is worth most *before* the load, for the rate |
| Nodes pass on the middle of their range, which is the tightest limit | No better |

On seeds 101 to 130, at 9a83cd0, 4 fail, with 157 splits and 18 unsynced frames in all, and no reading is outside its bound. Three
nodes hold on all 30. Real runs at 30 nodes then showed no split.

**A false rate.** With three nodes, 3 of 200 seeds (201 to 400) still had readings outside their bound. The guess was the sudden slews, which break the
first assumption. But one seed still failed with slews spread over two minutes, and a trace showed the cause: a quiet spell of three seconds, with one step
in its delay, had narrowed the rate to a range some 80 ppm from the truth. The estimate then drifted for over 10 s, well after the spell. A run now says nothing
about the rate until it has lasted 20 s, and none of those seeds has such a reading. Dropping the witness as soon as round trips suffice did as well on
another 200 seeds (2 to 0), and needs more code. The study's rows did not change.

**The interval was wider than what we knew.** Without the quiet-path witness, 4 of seeds 1 to 30 split. A reading is an estimate and one bound, which is the distance to the *far*
limit. With one direction queued, and the estimate drawn 1.3 ms toward the near limit, most of the interval's other half is ruled out by a round trip. It was that half which missed the tick.
We had meant to try a weighted fit for a better estimate. But the hard limits fit the tick wherever any estimate would, so a frame that misses now tries them, and none of 24 seeds split.
The estimate still goes first: the middle of the limits is a poor capture time.

One of those seeds then had `unsynced` frames, from a clock step that never happened. A node whose own error changes, or a move to another node, shifts the two floors in opposite ways just as a
step does. A step must now exceed what the nodes' bounds explain. Seeds 25 to 72 held even before that.

**Still weak.** If the conductor also dies 5 s into that load, 9 of 15 seeds fail. Every clock widens by the new conductor's doubt of
about 1 ms, and its rate is that of another slewed crystal. Twice the ration left 4 of 15, for 6,000 probes a second at 600 agents.
Scouting other nodes with every second probe left 7. Neither was kept. The rate is a slope between two points, and a weighted fit is
the next thing to try.
