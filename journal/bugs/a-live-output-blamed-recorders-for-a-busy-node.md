# A live output blamed recorders for a busy node

## Found by
Finals day on separate machines, where recorders stood still for as long as the load lasted. We had put that down to the nodes' governor, which is meant to put recorders off.

## How it showed
Busy loops that shared one node's core paused a recorder for 8 s, though the other node had every frame and time to spare. With both nodes slowed, recorders ran at a tenth of real time, and went on so for 15 s after the load had ended.

## Cause
A trace of the governor showed no relief at all for most of that time. A count of each reason to refuse a recorder showed that nearly all were the limit for its machine.
A live output [paces the recorders on its machine](../lanes-that-share-a-link.md) once its frames have waited 50 ms for 150 ms. It did not ask what they had waited for, though shedding does.
So one busy node made it limit all recorders of that machine, at every node. The limit fell by 30% four times a second, and took 8 s to double again. On the cloud machines, recorders and live outputs shared 24 hosts, so this fits, but we did not trace it there.

There was a second, smaller cause. A node that puts fetches off still sends a trickle, so a reader took it to be at work, and went on giving it half of its fetches.

## Fix
- A wait does not count if the store says that it is short of CPU, and the path shows neither loss nor a queue of 20 ms.
- A store also says so when its hold-ups explain a link's queue. Two of 30 ms had made a queue of 58, and neither was long enough to be told.
- The limit doubles in half a second while the lane's trains show eight times the room.
- An `Inventory` gives the node's relief, and a reader turns to the holder that has none.

The last alone left a pause of 6.4 s, and with the first it was 0.1 s, in one run each. The second and third came from two later runs that still misfired. They were not measured apart, and have no test of their own.

## Test
`BusyHolder.TheLiveOutputDoesNotBlameTheRecorderForIt` fetches 8 s of a camera in 9 s without the first fix. `BusyHolder.ARecorderReadsFromTheOtherWhileItPutsFetchesOff` takes 0.48 s without the last, and 0.02 with it.

## Cost
If a link is full and shows neither loss nor a queue, while every store is also short of CPU, recorders on that machine no longer give way. Behind a shaper whose bursts look wide, they come back too quickly, and must be slowed again.
