# Withheld frames that stay

Each of these known issues was traced in the simulator, in one to three seeds, by printing each link's queue, lag, rate and pace at each review. No attempt below was kept. The first two have since been [mostly fixed](bugs/a-hole-made-frames-come-twice.md).

| Test | What the trace showed | Attempt | Seeds that fail, before and after |
| --- | --- | --- | --- |
| `join_on_a_tight_link` | TCP's start overfills the link and loses a fifth of its packets. The camera moves to another node, whose link starts cold and does the same. Each link looks idle to its store while the other fills the queue that they share, so frames are fetched twice, and the backlog never drains. | No second copy from a link that lags by 40 ms | 14 and 13 of 200 |
| | | Yield as in a shortage when all links lag by 40 ms | 14 and 14 of 200 |
| `small_link_freezes_kept_camera` | The wait had fallen from 750 to 420 ms, when one short trial measured too little and a camera that fitted was shed for 0.4 s. Most failing seeds say `slow_output` instead, and were not traced. | Shed nothing after a trial in which the wait fell by a quarter, or by a tenth | 12 and 11 of 100, with either |
| `throttled_outputs_shed_through_faults` | A camera returns 1.1 to 1.5 s after the throttle ends. Frames that were shed meanwhile are not yet due, but are not fetched again. The trials grow slowly, since the nodes call their wires full for one more second. | Grow at the quick rate even so | 23 of 24, and 8 of 8 |
| `path_that_lengthens` | The links carry 15 Mbps each, and lose nothing, so they are not renewed. The output still takes their distance for zero, so it reads the 200 ms as its own queue, asks for no padding, and finds no room again. | Renew without loss too | 24 of 24, and 4 of 4 |
| `lan_turns_far_and_lossy` | A link brings no message for 0.7 to 1 s while its new connection speeds up and repeats what the old one owed. The distance stays zero here too. | Shed nothing for up to 1.5 s after a renewal, in place of 0.8 | 24 and 24 of 24 |

`shallow_switch_sheds_cameras` loses a third of its packets from the start, and is padded meanwhile. We made no attempt at it.

These were tried before [a renewed link took its new distance](bugs/a-longer-path-passed-for-a-queue.md). It looks worth trying to fetch the shed frames that are not yet due when a camera returns.

The freeze of 5.9 s in [the shows with racks](racks.md) has no recorded seed. In seeds 1 to 200 of `--racks`, the worst freeze of a picture is 3.9 ms.

## Later attempts

None of these was kept either.

| Test | What the trace showed | Attempt | Before and after |
| --- | --- | --- | --- |
| `start_on_a_tiny_link` | A link that opens behind the output's own queue takes it for distance, so no trial ends for 4 s, and padding goes on at three times the link's size. | No renewal in a shortage | 19 and 16 of 80 seeds fail |
| | | No padding while a trial is interrupted | 19 and 14 of 80 |
| `path_that_lengthens` | As above. With no padding, each trial measures only what the last one kept. | Renew without loss, now that a renewed link takes its distance | 8 and 8 of 8 |
| `lan_turns_far_and_lossy` | One link is never renewed. The others take 45 ms for a distance of 100, so the output seems crowded and seldom pads. | The two for the tiny link | 47 and 47 of 48 |
| `small_uplink_with_a_deep_queue` | The agent counts bytes as carried once they leave its sockets, and so measured 55 Mbps on a link of 24. | Count them once they are acknowledged | 28 to 49% of timely frames are released, and then 64 to 73%. Every seed fails. |
| | | Also hold the backlog while the path has a queue of 100 ms | 76 to 84%. Another's queue could then stop the backlog for good. |
| `narrow_link_holds_back_a_lesser_output` | A node whose only traffic is the narrow link takes that for its wire. The lesser output then gets nothing, so nothing shows the room. | None | [Fixed later](bugs/an-allowance-outlived-its-refutation.md) |
| `heavy_output_on_a_path_that_turns_bad` | TCP carries 15 to 50 Mbps of 200, on new connections too. | None | |
| `outage_on_a_tight_uplink` | What the busiest link sent into the outage takes 1.4 s to arrive, while newer frames share the uplink with it. | None | |

## Reports that did not repeat

The simulator gives processes all the CPU that they want. The drills ran on four cores of a machine with a load of 40 to 60 on 32.

| Report | Attempt | Result |
| --- | --- | --- |
| One node's link goes down and up | 48 cameras of 8 Mbps and four outputs, with cuts of 0.1, 0.4 and 1.5 s in turn for 14 s | 24 simulated seeds and two drills with real packets withheld nothing. The row is deleted. |
| A node dies while every link loses 0.5% | The same show, and 60 seeds of the first report's smaller one | 84 simulated seeds and two drills at 2 Mbps a camera withheld nothing. Two drills at 8 Mbps withheld 0.7% and 52%, but one with no death withheld 0.6% too. |
| A partition ends in a show of 2,400 cameras | `scenarios/ten-times.toml`, with the busiest node cut off for 3.5 s | One simulated seed withheld nothing. |
| 240 cameras start at once, at a delay of 40 ms | Six outputs of 48 cameras | Four simulated seeds withheld nothing, on hosts that delay packets by up to 3 ms. One drill withheld half, from its first frame. |
| A rack restarts at a delay of 100 ms | `scenarios/failures/rack-loses-power.toml` | Four simulated seeds held. A drill had 144 violations when it was stopped after 48 s. |
| More cameras than the nodes have CPU for | None | The simulator cannot show it, and four cores cannot carry the show. |
| A gateway replays hundreds of cameras with dozens of takes | 200 cameras with 27 takes each, replayed beside a live output, both through gateways | One simulated seed held. Each output has a gateway of its own there, so the replay shared one only with unchecked live clients. |
| A gateway's live client gets nothing for 1.3 s after it discards a stale group | The client is paused for 0.12 or 0.3 s, with eight seeds each | With only keyframes, it lacks just the pause. With GOPs of 1 s it lacks up to 1.27 s, which is the pause and the wait for a keyframe. That may be all that was seen. |
