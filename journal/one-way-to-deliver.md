# One way to deliver

## Problem

There were two ways to get groups. The library's was sound. The other ran a barrier inside a node for each plain client, and so made
that node one more thing whose death had to be hidden, in the 90 ms between a group's due time and its age limit. Every failure that we found
added a mechanism: [trunks, leads, standbys and referrals](moving-a-plain-client.md), then [early frames](sending-frames-ahead.md). Each client's author had to rebuild five rules for
moving. It still lost frames on separate machines, and with TLS at the full show. The explorer never drew it.

**The last commit with that path is `a24ad50`.**

## Both ways

`all-plain-clients` is `kestrel-failover` with TLS and all 36 live outputs plain. The old file gave 20 of them a lead and a standby, and 16 one link.
The drills shared their 32 cores with builds at idle priority (load 70 to 110), so the freezes are not those of a quiet machine. On a
quiet one, the old way had held in one run of three.

| | In a node (`c8317ca`, the same logic as `a24ad50`) | A gateway beside each client | The library |
| --- | --- | --- | --- |
| `sim`, seed 1: picture freeze | 35.5 ms | 3.8 ms | 3.8 ms |
| `sim`: a node's messages a second, and Mbit/s out | 63,900; 2,841 | 37,500; 2,629 | 37,500; 2,630 |
| `drill`, seeds 1 and 2: timely frames withheld | 88,080 and 59,073 | none | |
| `drill`: picture freeze | 2,117 and 2,153 ms | 12.2 and 23.5 ms | |
| `drill`: cores of all nodes, and a node's memory | 2.9; 621 MB | 2.0; 529 MB | |
| `drill`: cores of all 36 gateways, and one's memory | | 2.0; 113 MB | |
| The conformance suite's client | 611 lines | 213 lines | |

Three more seeds through gateways withheld nothing and froze for 14.7 to 20.4 ms. One of them failed, because a barrier gave 7 late frames the reason `slow_output`.

The product lost 1,436 lines and 40 named durations, net of the gateway. About 270 of those lines are the C++ plain client, which only tests use, and which is now in the test bed.

What got worse: a plain client now needs a process beside it. And a gateway's death shows, where a standby could hide a node's. A client of a killed gateway had
groups from another after about 0.1 s, and one of a silent gateway after 0.9 s. Then it waits for keyframes. A new barrier must learn the view and the time, which a
node already knew. So resuming from a cursor at a lone node gave 66 of the next 100 frames, where the node's own barrier gave all.

## Pulling a camera once

| Option | Verdict |
| --- | --- |
| One output for all clients, whose groups are filtered for each | Not built. Clients differ in delay, options and cursor, so the release rules would be written twice. |
| A store in the gateway's memory, read by local barriers | Not built. Those barriers would lose what they know of the real stores, which decides gaps' reasons. |
| One client's barrier has the source, and the others listen in | Not built. Credits are renewed up to 150 ms apart, and a noticed frame is fetched after 100 ms, so the listeners would fetch it too. It also needs an election whenever that client stalls. |
| **Stores only notice a shared camera, each barrier fetches it, and the gateway joins equal requests** | Kept. The barrier and the store are unchanged, a lone client is exactly the library, and no client has a role that another must take over. It costs a round trip. |

That failed on narrow links. Each barrier judged the network by links that carried a random part of its frames, so with two clients on 78% of their need no camera of 16 played unbroken.
So the third option was built on top of the fourth. The client with the shortest delay leads, and the others' requests wait for it in the gateway, which answers the objection above. Ten cameras then
play unbroken, in three simulated runs of three. The price is that the leader's ranking decides for clients of no higher priority.

Before that, 25 outputs with eleven delays and both modes took one camera's 10 MB from the stores, within 2%. In the show above, with more clients on each gateway's cameras:

| Other clients | A node's Mbit/s out | Its messages a second |
| --- | --- | --- |
| None | 2,629 | 37,500 |
| One live | 2,640 | 51,100 |
| And one at half the delay | 2,676 | 76,400 |
| And a recorder | 2,988 | 84,900 |

The recorder's 12% is on purpose. A live request never waits for a recorder's, which may be queued behind history, so a slow camera's frame that both ask for at once comes twice.
Making the recorder wait would need a timer of its own for the case of one holder.

## What we got wrong

- We gave every barrier a cached frame with its payload. One that had been away then called its missed frames `awaiting_keyframe`, where the library says `slow_output`. Frames that
  are too old for a barrier now come from the store, as headers.
- We sent Readies before the link was up. At 40 ms from its gateway, the client took its first group for expired. They now follow the Welcome.
- The explorer broke 7 of its first 1,500 seeds, all one way. A barrier releases an old era's last references after the time has jumped, and the gateway worked out their shelf life by the new time.
- One thread serves all clients, so bounding memory was not enough. A client that woke after a minute made the gateway list a minute of requests one by one, and others' groups came 27 ms late.
  History now passes as ranges. A client of 16,384 cameras delayed another by 57 ms, and one of 4,096 by 8 ms, so that is the limit. Several such clients would still add up.
- We let a request wait for another's as long as that one's link brought frames. A node that cannot hear still pushes, and a live barrier does not ask twice for a frame that
  is too late for it, so a recorder stood still for 2.2 s. Only answers count now, and a link that has given none for 150 ms is not waited for.
- The old node let any message wake a stalled client's barrier, so ChangeCameras alone kept it pulling for good. Only a Ready does now, and lookups have an output with no cameras.

## What a gateway costs its clients

A camera that several clients want takes each frame one more round trip. It can come twice for a replay, or when a live client and a recorder ask at the same moment.
A client that takes no group for a second is put aside. When it asks again, a live one gets `slow_output` gaps and then a keyframe, and a recorder carries on where it was.
