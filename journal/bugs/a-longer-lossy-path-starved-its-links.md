# A longer, lossy path starved its links

## Found by

The explorer, as a freeze of 3 s.

## How it showed

An output's round trip went from a LAN's to 60 ms, with 1% loss, for 4 s. Its links carried less and less, it shed a camera, and both froze. Every seed failed, as did an uplink with the same fault.

## Cause

BBR sizes its window by the least round trip that the socket has seen in five minutes. Such a link goes over to Reno, but that cannot bear loss.

## Fix

Only a new connection forgets the old round trip. An output or an agent dials one when frames wait, packets are lost, the round trip has more than doubled, and its links together carry less than its cameras need. A sender with a queue moves to a spare whose handshake shows the longer path. The output sheds nothing while that speeds up, for at most 800 ms.

## Test

`outputs-path-lengthens-and-loses-packets` and `uplink-lengthens-and-loses-packets`, in `tests/scenarios`.

## What was tried

A queue of our own lengthens the round trip too, which is why [an earlier attempt](../a-spare-connection.md#what-went-wrong) was given up. So an output does not dial where a node's wire is full, or just after an overflow.

| Attempt | Result |
| --- | --- |
| A new connection, with shedding as usual | 15 of 40 seeds still froze, since a cold connection looks like a small link |
| Dialing for any queue with loss | None froze, but 30 of 800 shows on hard paths failed, against 23 with no change. On a tight, lossy link the new connection took the queue for the path and kept it standing, and clocks went unsynced. |
| Only while less is carried than the cameras need | Seven of the eleven shows that had begun to fail hold again |

Of 20 seeds, 4 still withhold frames of the first show, for under a second. Over real packets, an output of 64 Mbps froze for 6.4 s before and 1.7 s after, in one run each. A step to 100 ms with 5% loss still freezes pictures: the output learns of the loss too late, and has already shed.

## Cost

A new connection sends again what the old one had not had acknowledged. On a link that really has shrunk and loses packets, shedding can begin up to 800 ms later.
