# Cameras went to and fro between two full wires

**Found by** tracing `failover_on_full_links`: a node is cut off, and live frames then need 93% of the other two's links. In 12 of 100 seeds an output shed cameras, and their pictures stood still for up to 6 s.

**Causes.**

- A link with no queue passed for a refuge, though its node's wire was as full as the source's. An output moved nearly all its cameras there at once, and back a second later. One wire idled meanwhile, and up to 2,000 frames came twice.
- An output shed once frames had waited 600 ms, though they had 1,000 to spare. A camera returns only when all fit in 93% of what is carried, so it stayed out for as long as the node did.

**Fix.** A wire that others fill is no refuge. On such a wire an output sheds only if, at the rate that it measured, two more trials would leave a frame under 100 ms to spare.

**Test.** `failover-on-full-links`, which failed before. Nothing was run on real processes.

| Each alone, unless it says so | Seeds that fail |
| --- | --- |
| Before | 12 of 100 |
| No refuge on a full wire | 4 of 100 |
| Shed later | 2 of 100 |
| Both, as kept | 0 of 250 |
| No padding toward a full wire | 6 of 60, against 4 |
| A node holds back links whose frames have waited 100 ms less than another's | 4 of 60, against 4. With later shedding, 4 of 100 said `slow_output`. |

On links of 272 Mbps, 10 of 24 seeds failed and 1 does now. At 270, which the show fills to 96%, 1 of 24 fails, and that stays a known issue.

**Cost.** Where nodes' links really are too small, shedding can begin some 300 ms later.
