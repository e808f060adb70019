# Withheld frames that stay

Each of these known issues was traced in the simulator, in one to three seeds, by printing each link's queue, lag, rate and pace at each review. No attempt below was kept. The first two have since been [mostly fixed](bug-a-hole-made-frames-come-twice.md).

| Test | What the trace showed | Attempt | Seeds that fail, before and after |
| --- | --- | --- | --- |
| `join_on_a_tight_link` | TCP's start overfills the link and loses a fifth of its packets. The camera moves to another node, whose link starts cold and does the same. Each link looks idle to its store while the other fills the queue that they share, so frames are fetched twice, and the backlog never drains. | No second copy from a link that lags by 40 ms | 14 and 13 of 200 |
| | | Yield as in a shortage when all links lag by 40 ms | 14 and 14 of 200 |
| `small_link_freezes_kept_camera` | The wait had fallen from 750 to 420 ms, when one short trial measured too little and a camera that fitted was shed for 0.4 s. Most failing seeds say `slow_output` instead, and were not traced. | Shed nothing after a trial in which the wait fell by a quarter, or by a tenth | 12 and 11 of 100, with either |
| `throttled_outputs_shed_through_faults` | A camera returns 1.1 to 1.5 s after the throttle ends. Frames that were shed meanwhile are not yet due, but are not fetched again. The trials grow slowly, since the nodes call their wires full for one more second. | Grow at the quick rate even so | 23 of 24, and 8 of 8 |
| `path_that_lengthens` | The links carry 15 Mbps each, and lose nothing, so they are not renewed. The output still takes their distance for zero, so it reads the 200 ms as its own queue, asks for no padding, and finds no room again. | Renew without loss too | 24 of 24, and 4 of 4 |
| `lan_turns_far_and_lossy` | A link brings no message for 0.7 to 1 s while its new connection speeds up and repeats what the old one owed. The distance stays zero here too. | Shed nothing for up to 1.5 s after a renewal, in place of 0.8 | 24 and 24 of 24 |

`shallow_switch_sheds_cameras` loses a third of its packets from the start, and is padded meanwhile. We made no attempt at it.

These were tried before [a renewed link took its new distance](bug-a-longer-path-passed-for-a-queue.md). It looks worth trying to fetch the shed frames that are not yet due when a camera returns.

The freeze of 5.9 s in [the shows with racks](racks.md) has no recorded seed. In seeds 1 to 200 of `--racks`, the worst freeze of a picture is 3.9 ms.
