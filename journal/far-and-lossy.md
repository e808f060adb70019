# Far and lossy at once

## Problem

At 100 ms and 10% loss, with a node going dark, an output held one show in five. So did one at 5% on a link with half as much again as it needed. The simulator
did far better than real packets. We blamed the cold start, and that was a third of it. The rest showed when we sampled each socket's `TCP_INFO` every 20 ms, beside the outputs' counts.

## Causes

| What the trace showed | Cause | Change |
| --- | --- | --- |
| A fifth of the frames came twice, and a 96 Mbps link was offered 150 for good | We took `tcpi_last_data_recv` for the time of the last packet. It counts only those in order, so each wait for a repair looked like a dead store. The simulator modelled what we believed. | Watch the count of packets out of order too. |
| The oldest unrepaired packet was 0.47 s old at the median, and 0.87 at p99 | Lost acknowledgements cause needless resends, and each report of one makes Linux wait longer before all later repairs, up to a round trip. `net.ipv4.tcp_recovery = 3` gave 0.30 and 0.63, but needs root and changes the whole machine. | A socket filter drops those reports on far links. Side by side, p99 went from 0.83 to 0.51 s. |
| An output's links began to speed up a second after it was opened | It connected only once it had a view, and asked for padding only once it had the time. | It connects to its seeds at once, and the store pads from the Hello. Its first instant is up to 0.85 s after opening, where it was about 0.3. |
| Frames were lost as the node came back | The camera's source was the stand-in, which the agent then left. Notice, fetch and frame each crossed the lossy path in turn. | From afar, a camera stays with its usual holders. |
| An agent took 1.9 s to leave a dead store | It compared the lag of receipts, which wait behind lost packets. | It watches for acknowledgements to stop. With one copy on a tight link, simulated failures fell from 35 of 40 to 1. |
| An agent put 2.7 MB on a new link with a window of 68 packets | It returned to a store at once, and padded only its first connection. | A store comes last until its link is warm. |
| Both holders stopped sending on a link with room | A long repair was taken for a full link. | Only queues and loss count. |

## A pace for lossy links

BBR never lowers its pace while it starts up, and ours often sat at 450 Mbps on a link of 96. So an output that loses over 8% of its packets tells each store to send at most 1.4 times
what its cameras need. Behind a gigabit port with 1 ms of buffer, resends fell from 10% to 2%.

| Attempt | Result |
| --- | --- |
| The same on every link that loses anything | The explorer failed 82 shows of 300. Without any pace it fails 21, and with the present one 23. |
| A tenth of an even share for a link with no cameras | 31. One burst at so low a pace holds the socket for half a second. |
| Restarting BBR on near links too, once they are paced | No gain. |
| A receive window smaller than the buffer, for prompt acknowledgements | The median round trip stayed at 2.6 ms. |

We built the pace for the tight far link, and were wrong about that: once false silence was cured, it held there without one.

## Still wrong

- An outage of 500 ms on a path of 50 ms. The second timeout ends it after 0.9 s, and the window then grows from one packet. A spare connection that is kept warm might cure it.
- 1 ms of buffer on a link of 288 Mbps, with half as much again as needed. That is 24 packets, the kernel's bursts overflow it at any pace, and a third of the cameras are shed.
- A path that grows longer and loses packets at once, or grows by 200 ms.
- An agent on a tight link tries two copies now and then, and overfills it. Counting heavy loss as a full link took simulated failures from 6 of 120 to 1, and one real run in five still lost a GOP.
- At 20 ms the shortest delays fail on a show's first frames. An agent pads only at each 50 ms tick, which is probably too seldom to warm such a link.
- The explorer fails 15 of 300 shows on such paths: five by clocks, and most others at outputs with tight or far links.
