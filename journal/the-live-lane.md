# The live lane

## The problem

TCP has to guess each camera's rate and each frame's deadline. About 1,150 lines steered it, and it still withheld frames after an outage, behind a shallow buffer, and on a path that grew longer.
A throw-away sender of UDP packets had lost nothing in those cases, but it had one link, one copy and no failover.

Unless stated, figures are from the simulator, which runs the real lane. Counts of failing seeds are small samples, and most changes were measured on top of the ones before.

## One ordered stream

| Option | Judgement |
| --- | --- |
| Frames that stand alone, beside control messages on TCP | Receipts count messages, notices follow their frames, and a claim precedes its frames. Each of those would need a new rule. Credits and fetches would also still wait 200 ms for TCP's timer. Not built. |
| **All of a link's messages as one stream over our packets** | Chosen. Nothing above a link changed at first, and falling back to TCP is only a matter of numbering messages. |

The price is that a lost packet holds up other cameras on its link. A group waits for its slowest camera anyway, so the worst delay is the same. An agent's backlog also goes by the lane, since it shares that order. It pushes a quarter as hard.

A stream of bytes can be cut anew for each resend, so a smaller MTU needs no special case. It also lets the simulator use 60 kB packets on clean paths. Its 440 short scenarios take about the same CPU as before.

Parity covers a block of pieces: only the lost ones for a last repair, or new ones if there is no time for any. So a receiver keeps nothing that it has delivered.

The first build passed four of the seven known-issue shows that TCP failed, and 402 of 410 short scenarios.

## What failed next

| What we saw | Cause | Change, and its effect |
| --- | --- | --- |
| 773 ms of queue on a 12 Mbps uplink | Each of three lanes saw its trains pass at the full rate, and took 250 ms for itself | One budget for a process: 10 of 10 seeds failed, then 0 of 5 |
| That queue crept up to 4 s | Each lane counted the empty path as its own, and then took the standing queue for a longer path | The budget counts all time on the wire |
| Three stores' queue at one output jumped from 53 to 200 ms | Full windows make a round trip that stands as still as a longer path's | A path is longer only if its round trip stays put while our share of it varies |
| A lane on a path that had grown fell 1.3 s behind | Our second try at that, which waited for 15 calm spans, never saw any | The same rule replaced it |
| An agent lost 8% of its packets at 100 ms, and frames after each outage | A far queue shows a round trip too late | Its lanes reckon one queue from what they send: 3 of 3 seeds lost frames, then 1 of 4 lost a single one. Sharing a rate in place of a queue left the uplink a fifth idle. |
| A pace fell from 1,500 to 15 Mbps in one step | Another store's train had taken all of a 1 ms buffer | Loss alone at most halves it |
| First keyframes of 5 MB missed a delay of 40 ms | A first pace of 480 Mbps, and then a first window of one jumbo packet, which never makes a train | No pace on a LAN until a train is seen, and at least three packets |
| 306 of 720 frames of 250 Mbps cameras came twice | A short delay made every frame seem overdue, so the output asked the other holder | Where trains show under three times the need, it asks only while the source brings nothing |
| 7 of 10 joins on a tight link lost frames, where TCP lost none | The same. Lanes keep short queues, so idle links no longer showed that the output's link was full. | Any queue that all links share is proof: 0 of 60 |
| An output of low priority shed for another's small link, in 8 of 12 seeds | Nodes took that link for their wire | A lane with fast trains and no queue proves room: 0 of 12 |
| Clocks unlocked behind a backlog | Its keyframes took all of each lull to leave | A lull goes on until the links are empty |
| Nothing was saved where only small packets pass, on real sockets | Probes were answered, so the lane seemed alive | Twelve losses of the same bytes end it, and only full-size probes bring it back |
| Cameras were shed seconds after a LAN had turned far and lossy, on real sockets | The output still took the old distance, so repairs looked like a queue | It asks the lane |
| A store with 200 agents confirmed frames after 51 ms, not 40 | It reads every 40 ms, and lanes fell silent after 30 | They wait longer for a peer that holds its reports |
| Previews that joined on full wires broke a kept camera | Asking another holder for a join's first frames also fetched all that the source had queued | Those are left out: 4,822 frames came twice, then 873. Two changes to when an output's link counts as full were tried first, and made it worse. |
| A stalled machine's gaps said `slow_output`, in 4 of 100 seeds | Added cameras queued 50 ms on all links, which passed for proof against the output | A wait under a sixteenth of the delay proves nothing: 0 of 100 |

Two more ideas were measured on four failing shows and dropped. A floor under the pace at what a lane had lately carried made two of them worse (1,125 to 1,740 withheld frames, and 82 to 325). Leaving bursts of loss out of the trains' rate gained almost nothing.

## What went, and what stayed

Spare connections, renewals, sets of connections, the padding that warmed far links, and a node's turn-taking among live links are gone.

An output that is short still runs trials with padding, and sets each store's pace. Without that pace, 17 of 84 shortages failed in place of 12. We did not build a return by trains alone.
They pass a token bucket at line rate, and say nothing of a node that holds an output back, so they would readmit too much. A leap in their rate only starts a large trial at once.
A node also keeps its own estimate of its wire, since recorders and repair are TCP and must give way.

## What is still wrong

[Known issues](../docs/known-issues.md) has the rows. The hardest is two cameras of 250 Mbps at 60 ms and 5% loss, with a delay of 342 ms. After a node's loss there is time for one repair, and no room for its parity.

## A queue passed for blocked UDP

With 200 outputs on one camera, up to 64 lanes moved to TCP at the start, in five of eight seeds, and one output then lost a GOP. My first guess was the rule for bytes that are lost again and again, but no packet had been lost.
A check by TCP, sent for an earlier silence, was answered just after the next silence began, and so counted as proof that only UDP was silent. Now the check must also have left during that silence. No lane moves in 16 seeds.
