# An allowance outlived the proof that it was wrong

**Found by** `explore.priority-spreads-a-small-link`, once other changes had moved the bug onto seed 31.

**How it showed.** The link of an output of priority 5 shrank to 20 Mbps. Another output, with room to spare, shed a camera or missed frames in 3 of 400 seeds.

**Cause.** A node that serves only the narrow output cannot tell that link from its own wire. In seed 31 it set its allowance to 8 Mbps. The lesser output
moved a camera there 100 ms later, and got about 2 Mbps of the 8 that it needed. Two things kept the mistake alive:

- After 350 ms the lesser lane's trains showed 96 Gbps with no queue, while the narrow lane's showed 20 Mbps. Such room only kept the allowance from falling further.
  It then grew by 0.6% a review, and was not forgotten as long as something waited for it. The output shed 400 ms after the node had the proof.
- A lane that is held from its start sends its frames one by one, or not at all, and so makes no trains. In seeds 1688, 1979 and 2116 the proof came a second late or more.

**Fix.** A node drops its estimate when a lane with no queue shows ample room, and is also much faster than every near lane that queues.
The frames of a near live lane are not held to the estimate until it has shown its first trains, or has a queue.
We did not drop the estimate for room alone, since a shaper lets bursts through as soon as the allowance works. That was rejected on paper.

| Seeds in which the lesser output suffers | Before | With the first rule | With both |
| --- | --- | --- | --- |
| This scenario | 3 of 400 | 3 of 3,000 | 0 of 3,000 |
| A link that is narrow from the start | At least 8 of 200 | 1 of 200 | 0 of 1,000 |

**Test.** That exploration, and `SendSchedulerTest.ANarrowLinkPassesForTheWireOnlyUntilAnotherLaneShowsRoom`. Both fail without the fix.

**Cost.** On a wire that is really full, a new lane of low priority sends freely until its first trains. The figures are from the simulator only.

**Still open.** A lesser output on TCP has no trains, and a lane with old trains must get 0.8 Mbps through before they count. Neither was tried.
The narrow output itself breaks a camera that fits in 9 of 1,000 seeds of `narrow_link_breaks_a_camera_that_fits`, three of which we ran before, with the same result.
It also does in seed 2335 of this scenario, which passed before. That is not traced.
