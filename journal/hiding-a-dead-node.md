# Hiding a dead node from an output

## Problem

A node that loses power says nothing. Its outputs must not freeze for even one frame, 16.7 ms, and must skip nothing.

## Options

| Way | Freeze | A node's Mbit/s out | Node cores | Output cores |
| --- | --- | --- | --- | --- |
| One holder sends ahead, the other sends notices, and the output fetches what does not come | 3.8 ms | 2,617 | 1.39 | 1.33 |
| Both holders send everything, and the output keeps the first copy (`both_holders`) | 3.8 ms | 4,453 | 1.71 | 1.70 |
| A node assembles the groups, and the client resumes at another from its cursor (`through_node`) | 43 to 82 ms | 4,088 | 2.88 | 1.14 |

Freeze and traffic are from `sim scenarios/kestrel-failover.toml`, where 3.8 ms is the freeze with no fault too: free-running
cameras' instants lie up to that far after their capture. CPU is from one 10 s drill of `kestrel.toml` each.

## Choice

Notices. Sending twice bought nothing that the simulator could measure, for 70% more traffic. It stays as an option, since it
needs no round trip to recover. Outputs now choose it by themselves [at short delays](failover-at-one-frame.md).

We expected to need a failure detector, with a timeout to tune. There is none: an output asks only whether a frame that one store
has noticed has come from the other. The same rule covers nodes that are paused, trickling or cut off one way, and a false alarm
costs one frame sent twice. Its weakness showed on [full links](full-links.md).

The third way first lost 47,944 timely frames, with a 1.55 s freeze: it waited 200 ms to be sure, and then sealed before its
stores had answered. With TLS its handshakes then used up the 100 ms between the delay and the age limit. Its row above is from that
time; [moving a plain client](moving-a-plain-client.md) tells how it came to 3.9 ms.

## What the simulator could not show

- **Memory.** At a delay of 150 ms, real drills lost 5 to 7% of their frames, nearly all in the first 1.7 s and a few just after the
  power loss. Those are the moments when a node's memory grows, and in a virtual machine a page's first use is slow. Nodes now
  touch their heap before they listen. The next drill, also on a quieter machine, lost none.
- **Repair on a slow disk.** Drills that shared a disk fell far behind, as the next section shows. Repair was paced
  by how fast its frames were received, not saved. A store now stops taking repairs while its commits wait over 150 ms. That
  repair was the cause is inferred: we did not repeat the shared-disk series.

## On a shared, overloaded disk

At `38e1e86`, before both changes, `kestrel-failover.toml` ran two drills at a time, so six nodes shared one virtual disk, whose speed
we did not measure. Ack p99 had a median of 8.9 s and a worst of 27.4 s, and a median of 5.5 s even with no node fault. No run repeated
a frame, released one older than 1.5 s or left a recorder incomplete. But 8 of 20 seeds broke a promise: in seven a recorder got nothing
for 4.8 to 12.3 s, against a limit of 2 s, and one withheld 15 timely frames and froze for 250 ms. A ninth held, but froze for 27.3 ms.
With TLS, 8,467 timely frames were withheld and the picture froze for 1,950 ms; with 1,000 strangers too, 5,942 and 1,684 ms.

## The resulting rules in full

A noticed frame that has not come after 100 ms and the link's usual wait, or by 90 ms and three round trips before it is due, is fetched where it was noticed.
A live output asks every member about a camera that falls silent, or has a hole that no known store offers. It marks a missing camera `late` until its stores have been silent for over a second, and then `blind`.
A complete output stays at least 0.45 s behind the present.
