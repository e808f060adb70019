# How an output finds what its link can carry

## Problem

Shedding worked in the simulator and failed over real packets. Behind a 58 Mbps port with 20 ms of buffer, an output with 76 Mbps of cameras kept
about the right number, and yet its most important camera broke every half second. We took that for shedding too little.

A trace showed something else. The output's links, one to each store, share the port's queue, and BBR ignores loss. They overfilled it, and one starved:
13 Mbps for 38 of cameras, while its neighbours had no queue at all. In the simulator they lost half their packets. The stores' figures came through the same queues
and were up to two seconds old, and every rule read those: that a link is overloaded, that another has room, what they all carry. Padding, asked for 58% of the time,
kept the queue overfilled.

## Choice

- **One fact.** What arrives while the links are kept full is what they can carry. The output counts that itself, in trials of 300 ms. Cameras go by the better of the last two, and return by the worse.
- **The output sets each link's pace**, and the store hands it to the kernel. Each link gets what its cameras need, and the spare goes where frames wait longest. The queue then forms in the stores, by deadline.
- **A slow node is told from a small link by experiment.** While one link is behind, the other holders are asked for padding. If the total then exceeds the need, nothing is shed.
- **Shedding begins as a pause.** A shed camera's frames stay at the store until they are nearly due, so a false alarm that the next trial ends usually costs nothing.

Cameras unbroken from 3 s into the shortage, on three seeds in the simulator, and the gaps of kept cameras that were called `slow_output`. The model of TCP also changed a little in between.

| Link | Before | Gaps | Now | Gaps |
| --- | --- | --- | --- | --- |
| 78% of 16 cameras, 30 ms of buffer | 0, 7, 0 | 203 | 11, 11, 11 | 0 |
| One camera of 20 Mbps and thirty of 2, on 60 | 11, 10, 6 | 118 | 14, 14, 17 | 0 |
| 128 Mbps for 24 cameras, a buffer with no limit | 8, 4, 12 | 138 | 12, 12, 13 | 0 |

## What failed

| Tried | Result | Now |
| --- | --- | --- |
| Shed only when no other holder has room | The starved link's neighbours had room, so the output acted a second late | Any source that is behind begins a trial |
| Pad the other holders by just the waiting cameras' rate | The total only equalled the need, give or take 15%, and one trickling node shed cameras | 40% of the whole on top |
| Judge by one trial | A far link that was still speeding up lost 11% of its frames | Wait twice as long while trials improve |
| Wait until frames would soon miss their time | No false alarms, but kept cameras broke: 8 of 13 unbroken in the worst run | 300 ms, once two trials agree |
| A pace 5% above the last trial | TCP stays 10% under a limit, so each trial measured less than the one before | 14%, and 25% when looking for room |
| Leave BBR alone under its limit | At a few Mbps it took its own gaps for the path's, and links stood still for 2 s | It is restarted when it falls short |
| Count a paced link's queue as a sign of a full wire | The node lowered its allowance, outputs shed more, and 200 Mbps carried 75 | Only a long queue, of the highest priority |
| Padding waits for the node's allowance | An allowance set in a shortage hid the room after it, for 3 s and more | The highest priority's waits [only while there is a queue](a-queue-behind-a-switch.md#padding) |
| Any lag is a queue | A cut in one direction shed cameras for the rest of a run | Only while payloads come |
| A short output fetches only where the wait is far shorter | A source that lacked a frame had no wait, so the frame was never fetched | A source with no queue has had its chance |
| Shed every camera if none fits | 200 outputs of one hot camera gave it up just before its mirrors came | The last camera stays |

## Shortages of our own making

The explorer failed 104 of 2,000 shows on ordinary paths, 28 of them at outputs with at most twice the link that they needed. We expected TCP to be at fault. Traces showed links with no cameras carrying half the path.

| What the trace showed | Now |
| --- | --- |
| One late frame made the output fetch all that its source had queued, since an idle link always shows room | From a source with a queue, only the overdue frames. None while the links together bring more than the cameras need, unless frames are in a hurry. |
| "It has no queue, so it lacks the frame" read figures from before the keyframe that held them up | A store lacks a frame once it has answered a later credit, and its queue is younger than the frame. |
| A source that no longer got the camera kept it, since its idle link was the quickest. Every frame was fetched, over a link paced for none. | It is replaced after 300 ms. |
| A backlog was paced to drain in 300 ms, at twice the link's rate | At most 1.5 times what the link carries. A fixed second instead made trials measure our own pace, and shed cameras on links with no limit. |
| Cameras were shed while the wait was falling, or just after an outage | Neither a link at its pace nor the 12 round trips after an outage count as a trial. |

Together these took the 28 to 16, and [spares after an outage](a-spare-connection.md#outages) to 12, though a later sweep had 21, with 70 failures in all. A joining output also took its whole backlog for overdue: on a link of 1.5 times the need, 33 and 56 of 60 joins lost frames, and 12 and 13 still do.
Waiting for a busy source until the deadline gained nothing, and lost frames behind a throttled node.

## Trials that were not full

A trial means something only if the links were kept full. Two tests in `sim` kept flipping with changes that had nothing to do with them, such as a receipt that grew by 8 bytes.
One has a throttled node among three, all behind others' queues. It failed 17 of 150 seeds, and traces showed three ways in which the other two links were idle during a trial.
The other test raises an output's priority on full node links, and that output then kept losing cameras.

| Change, each on top of the last | First test's show fails | Second test |
| --- | --- | --- |
| None | 17 of 150; 14 of the first 96 | Passes |
| While one full node's backlog drains, every other trial is padded | 14 of 150; 12 of 96 | Fails |
| The queue that all of a node's links share does not hold padding back | 5 of 96 | Fails |
| A paced link of the highest priority shows a full wire after 50 ms, not 100. With a window of 50 ms of its pace, it had to get under half of that to count. | 5 of 96 | Passes |
| Nothing is shed before a padded trial, if a node is contended and another link is idle | 4 of 96 | Passes |

The first test's own seed failed at the first and fourth rows, and passed at the second and the last, where we stopped. So both tests are still near their edge. None of these four changes was timed or run over real packets by itself.

## One lossy node is no shortage

Explorer seed 3001123 shed a camera on 25 Gbps links, while one of three nodes lost a tenth of its packets. We took it for a rare overlap of faults, since it was 1 show of 2,000, and unrelated changes even turned its `shed` into a `missed`.
But that show, cut to 40 s, failed with 73 of 100 seeds. There were two causes.

A trial assumes that the links are kept full. Here only the lossy one was. The others are padded only for a camera that they are known to be ahead with, so their padding came and went, and the trial measured less than the cameras need.
The pace of the supposed shortage then made queues on the sound links, which seemed to confirm it. And the output kept going back to the lossy node: half of its new cameras began there, and the others moved there for its low load.

| Change, each on top of the last | Seeds with a false `shed` | Other seeds with withheld frames | Worst freeze |
| --- | --- | --- | --- |
| None | 47 | 26 | 5,750 ms |
| No shortage begins while just one link is lossy, and all others answer with no wait | 0 | 43 | 418 ms |
| A new camera prefers a holder that is not lossy, and none moves from a sound one to a lossy one for load | 0 | 1 | 158 ms |

Trials and their padding go on meanwhile, so that a shortage of the output's own link still shows on the other links. Of 300 shows on distant, lossy and narrow paths, 13 failed before and 12 after. None of this was run over real packets.

## Still wrong

- Equals on a full wire each see the same room. About one camera in four is then shed for only part of the shortage, and shares are uneven. Letting padding pass the allowance at all times made this worse, from one in eight.
- Over real packets, 16 cameras on 90% of their link keep 12, where the simulator keeps 13. Packets' headers take about the room of the last one.
  Keeping 97% of the link in place of 95% gave 13 in two runs of six, but 11 in two others, so it stays.
- With 2 ms of buffer at 100 Mbps, TCP's own bursts overflow it, and the output keeps only half of what would fit.
- A deep buffer holds up to 300 ms that no pace can reorder. After a stall's burst, or on a quarter of the link that is needed, kept cameras can break for a few seconds.
- A node that is short of CPU does not favour live frames. Its late timers would be the sign, but a busy host gives the same one, and recorders would then starve for nothing.
