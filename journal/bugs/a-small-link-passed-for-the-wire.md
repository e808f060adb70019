# A small link of high priority passed for the nodes' wires

**Found by** a model that tested shortages in the simulator.

**How it showed.** The link of an output of priority 5 shrank to 20 Mbps. Another output, with room to spare, had cameras shed in 18 of 200 seeds.

**Cause.** The first output sheds, and then tries a higher pace to look for room. Its links queue in each such trial, and a queue on a paced link of the highest priority counted as a sign of a full wire.
A node with no limit lowered its allowance to 17 Mbps, and held the second output to what was left, though that one's link had carried 19 Mbps with no wait at all.

**Fix.** A paced link's queue says nothing of the wire while a near link that carries over half as much has no queue. None of the 200 seeds fails.
The share hardly matters: none failed with "as much" or with "a thousandth" either. We did not take the last, since a fair queue squeezes a wide link before many narrow ones.

**Test.** `tests/scenarios/sweeps/small-link-of-a-high-priority.toml`, with 30 seeds, of which five failed.

**Still open.** The rule does not cover a link that is not yet paced, or one whose neighbours are all much narrower. A show with 16 cameras against 2 failed in none of 24 seeds, before or after.
