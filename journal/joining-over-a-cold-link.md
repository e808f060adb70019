# Joining over a cold link

## Problem

Once simulated links had a congestion window, three things lost frames that an ideal link had hidden.

| Case | Cause | Change | Before, after |
| --- | --- | --- | --- |
| An output joins at 100 ms | It was promised frames that fell due 150 ms later. | It begins 12 round trips later than that, but by at most its delay. | Gaps at the start, none |
| A gateway's client at 40 ms | Groups leave when due, with 100 ms to spare, on a window of 10 packets. | The gateway pads its first heartbeats, by the rule that agents use. | 60 frames lost, 0 |
| A client's round trip grows to 300 ms | BBR's window stayed near 210 KB, and Reno came after 480 ms of queue. | Reno comes after 50 ms of queue. | 45 frames lost, 0 |

Twelve is an estimate: three round trips to connect, one to subscribe, and eight doublings. No other figure was tried. A camera
that is added on a far link waits as long even if the link is warm.

## Wrong guess

That the early start explained the gateway's losses too. The later start took 60 lost frames only to 36, and left the 45. A trace
of the client's own link showed both causes. The padding is a heartbeat's payload because a new message would stop existing clients.

A new output now [begins later still, and warms its links sooner](far-and-lossy.md).
