# Moving a plain client

A [gateway](one-way-to-deliver.md) has since replaced all of this.

## Problem

A plain client gets finished groups from one node. When that node fails, the client has about 90 ms to notice, reach another and
get its next group, or that group passes the age limit. The conformance suite showed that with TLS it did not: the client took
59 to 66 ms, and the new node 41 to 76 ms more, because each barrier dialled every store. It lost 1,479 timely frames on seed 3.
Without TLS nothing was lost, but the picture froze for 43 to 82 ms.

## Options

| Idea | Verdict |
| --- | --- |
| A pool of spare links to the stores | Not built. All of a node's clients move at once, and each would still pull its own frames. |
| One barrier-like cache in each node, feeding its clients' tracks | Not built. It needs no round trip, but old cursors, `instant_picture` and lookups would each need a second path. |
| **Trunks**: one link between two nodes, with a channel for each barrier's link | Kept. The barrier and the store are unchanged. A payload is known by its address, so it crosses once. |
| A standby that already has the subscription | Not built. The frames must reach the client anyway, so it saves at most half of the burst, and it doubles the nodes' barriers all the time. |
| **An idle standby link**, raced against the silent node | Kept. In a drill, 11 clients had their next group 6 to 25 ms after asking. |
| **A lead** of 50 ms | Kept. It gives up frames that arrive in the last 50 ms: 95.01% delivered against 95.06% in `kestrel-failover`. |

Picture freeze in `sim scenarios/kestrel-failover.toml` with every output plain, where 3.9 ms is the freeze with no fault:

| Before (`c78436b`) | Trunks, one link and no lead | Trunks, a lead and a standby |
| --- | --- | --- |
| 43 to 82 ms | 40 ms | 3.9 ms |

## A node that is alive but of no use

Silence covers only a dead or paused node. Each of these needed a rule of its own.

| Fault | What the client saw | Rule |
| --- | --- | --- |
| Cut from its peers | Groups on time, with slow cameras marked late, until the barrier's 500 ms had passed | Trunks are pulsed every 10 ms. Two that fall silent together make the node blind after 55 ms. |
| The same, at a recorder | Nothing, for as long as the cut lasted | The node says Goodbye, once, so that a client with nowhere better can come back. |
| It cannot hear the client | Heartbeats, and no groups | A node with no Ready in hand is silent. |
| Its link trickles | Bytes, and no seals | Move after 40 ms with no seal or Heartbeat. We first timed from the group's first frame, and a slow first frame added 25 ms. |

A client that knows only the rule of 40 ms of silence can still lose frames at a trickling node. We looked for a way for the node
to help, and built none. A Goodbye or a reset waits behind the same queue. Falling silent does not empty that queue, which in the suite holds
500 ms, and the client has 90 ms. The node could only shorten a loss that has begun, at the risk of dropping clients whose own link is slow.

## A node that falls behind

On separate machines, plain clients' groups twice fell 90 ms behind, a few seconds after another node's return. Stores begin repair 5 s after a
peer falls silent, which is about when it came back. Repair's window shrank only at 60 ms of lag, because that lag included the other store's
commit. Libraries have 750 ms in hand and never noticed.

The simulator shares a cable evenly between links, and showed nothing. Real TCP did, in namespaces with each node's cable shaped to 600 Mbps
and a node away for 7 s. A store now answers a repair link's Heartbeat at once, so the window follows the link alone, and keeps 12 ms of queue.

| One run each | Before | After |
| --- | --- | --- |
| Latest group at a plain client during the repair | 77 ms | 36 ms |
| Moves | 5 | 0 |

A pace of 300 MB/s now bounds the memory. With 240 cameras on loopback, repair copied 35,000 frames a second and a node peaked at 558 MB.

Both runs lost some 140 frames at one-link clients as the node died. The survivors' cables then have about half their room left, and the
failover's own burst filled it. [Sending frames ahead](sending-frames-ahead.md) cured that.

## What real processes showed

The first drill lost 6% of its timely frames, where the simulator had lost none. The moves took 6 to 25 ms. The harm came 0.3 s later.

| Guess | Test | Result |
| --- | --- | --- |
| Cold memory | Timing each turn of the loop showed stalls of 20 to 85 ms, with 2 to 4 page faults and much kernel time. Warm 800 MB at the start. | Right: no loss. A thread now keeps 48 MB warm ahead of the heap. |
| Moves feed on themselves | With TLS, pauses of 25 ms moved clients some 600 times in 3 s, and each move hashed 600 ms of frames again: 13% of the loop. | Frames are hashed once on the trunk, and an alarm dulls the next. Two short drills then had 49 and fewer alarms, and held. |
| Handshakes queue | Ten clients took 16 to 42 ms to connect, with a ration of 0.5 ms a turn. At 2 ms they took 12 to 36. | A small gain. We blamed one busy turn for each step, and missed [the real cause](#the-full-show-with-tls). |
| TLS writes crowd the loop | Half of its time is TLS and sockets. Hand writes to other threads after 2 MB a turn, not 24. | Wrong, on a busy machine: 3 of 4 drills failed, against 1 of 2. Not kept. |

A longer lead would hide a busy node too, but it would break the promise to frames that arrive 100 ms before they are due.

## What exploring showed

We ran 4,000 explorer seeds with every output made plain. That found two faults. A channel to a node that had just joined failed
while its trunk was connecting, and the resumed barrier then held all cameras for 400 ms. And a Ready that queued on its way made a
fresh group look expired, which is why a seal now carries `since_last`.

159 seeds still failed, at `2cc6f30`. Some 140 lost a reference after its B-frames had left. In the 45 that we looked at, nearly all had
several nodes in trouble at once. Six withheld timely frames, all at clients with one link and no lead: two with a delay of 1,450 ms, two
as several nodes failed together, one at a node that lost 10% of its packets, and one since fixed. The rest were split exposures.

## B-frames

A B-frame leaves before its reference, so a client that loses every node in between never gets the reference. We weighed two cures.
Holding a B-frame until its reference is in hand spends the lead that hides a failure, and works only for bundles shorter than it.
Sending references early, and letting the client seal their groups alone, puts half a barrier in every client, to save two frames as
the picture stops anyway. `decode_order` already sends references first, so that is the answer for a client that cares.

## The full show with TLS

`plain-clients.toml` lost 2,400 to 15,700 timely frames in every run on a Zen 3 guest. We made two wrong guesses. One was the rule that hands a
node's writes to threads above a rate, but all three runs failed without it too. The other was that a node's barriers need a thread of their own.
Timing each step of each turn showed that logic was under a quarter of a survivor's loop. A tenth went to work that should not have been there at all.

| Found | Cause | Cure |
| --- | --- | --- |
| A handshake held the loop for about 4 ms, where we had assumed 0.3 | The machine's OpenSSL settings put P-384 first, and OpenSSL 3.0 has no fast code for it. We had fixed the cipher and left the group to the system. | The dialling side offers P-256 first. A node still accepts what its system allows. |
| A node took some 50 handshakes in half a second, every 4 s, with no fault | A follower took 4 s without a View as a sign that its node was cut off. Views are sent only when they change, so in a calm show every agent and output kept redialling. | A node that hears the conductor repeats its View. |

No test could see the second, since it lost nothing by itself, and a profile of a whole run hid both in the cost of TLS. Together they made turns of 15 to
25 ms, and a move takes about eight turns. With both cured the scenario held in 3 of 3 runs, but the survivors' loops were 97% busy during repair. So we
made all 36 live outputs plain, half of the operators with one link, and tried the driver's other choices. Seeds 1 to 3, on the same guest:

| | Runs that held | Timely frames withheld | Turns over 10 ms | Slowest first group after a Watch | Node cores |
| --- | --- | --- | --- | --- | --- |
| As it was | 0 | 3,269 to 4,664 | 109 to 300 | 59 to 92 ms | 2.4 to 2.6 |
| A message crosses the node's pipes in one turn | 0 | 958 to 19,230 | 92 to 490 | 51 to 75 ms | 2.4 to 2.7 |
| That, and threads take all but the smallest writes and share reads | 3 | 0 | 0 to 14 | 26 to 46 ms | 2.9 to 3.3 |

The last costs a quarter more CPU, which would put a show of libraries over its goal for TLS, and they have 750 ms in hand. So a node does it
only while it serves a live plain client or carries another node's (`Host::hurry`). We did not try the threads without the single turn.

That show is at the edge. As merged, it held in 3 of 3 more runs, with moves of up to 83 ms. With the outputs in another order (`all-plain-clients.toml`) and the
later rules for moving, it held in 1 of 3, and we have not traced those losses. The loops are still over 95% busy. The next thing to try is giving threads the
small writes too, in batches.

## A link that is late, not silent

Across machines, one node's path to the clients queued for 30 to 160 ms. The check from outside split each late group's delay between the node, the way and the
client, and so showed two faults in the rule for a late group:

- **A standby never won.** The client kept whichever link sent the next group, and a late link's next group is always on its way. Such clients stayed
  100 ms behind for 2 s, beside others that had moved and were 3 ms behind. The simulator hid this, since its standby answers sooner than the next group comes.
- **One link moved blindly.** It dropped a link that still worked, and then dialled a node that had just died, or shook hands through its own queue.

Both now ask first, by a Heartbeat or by connecting, and go on taking groups meanwhile. They move only if the answer is quick. In the simulator, a 70 ms
queue on a one-link client's own cable cost it frames by the old rule, and costs none now.

A later run across machines lost 198 frames when two clients left a silent node, and spent 200 ms dialling one that had been paused 0.3 s before. Dialling every
node at once would send all clients to the quickest, so the first node gets a head start of 15 ms.
