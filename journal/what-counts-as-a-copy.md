# What counts as a copy

## Problem

Four ways to lose acknowledged frames had one cause: something that had not been seen was counted as a copy.

| Fault | What was assumed |
| --- | --- |
| Wiping each node in turn, waiting for `/readyz`, lost all 11,520 frames of a show. An empty node was ready after 0.13 s. | A node that has read its ring has its history. |
| `finish` called it safe with 1,800 frames on one disk. | An unknown count is zero, and a silent peer still has what it last listed. |
| A spare at a dead node's address lost two cameras. | Two links are two disks. |
| A replay released 1,440 frames of another show. | Any ring in the folder is ours. |

## Who knows that a node has caught up

Not the node: an empty disk looks the same after a wipe and on its first day. The holders of the other copies know, so it asks them.

| Option | Why not |
| --- | --- |
| Wait until `single_copy_frames` is zero everywhere | It leaves out the last 3 s, which agents are still seeing to, and those are acknowledged too. Counting them, it is never zero in a show. |
| The node pulls what placement gives it | A second repair, and a wrong one: a frame whose new copy went to a third node needs nothing. |
| Always wait for every member | With one node dead, no restarted node would be ready again, nor a spare that came to help. |
| Never wait for an absent member | Pause one holder and wipe the other, and the wiped one is ready with the last copy out of sight. |

So each member takes a list of what it holds when the newcomer first asks, and answers yes when none of that is short of a copy. Absent
members are waited for only if the node has lost history. That too is a fact that a peer tells it: the newest frame that its earlier
process had reported on disk. If every peer that knew has restarted since, a wiped node does not wait for an absent one.

Repair still goes by a silent peer's last list for 5 s, since a restart is over sooner than a repair. Only the count no longer does. A
peer that loses power stays connected for 3 s, so the count carries the time at which its peers were asked, and `finish` wants one from
after the last change that it saw.

## Identities

The label is appended to every batch's index. Readers ignore trailing bytes, so the format is still version 1, and old rings open
with no migration. A ring of 0.1.0 has no label, and belongs to the first cluster that writes to it.

A ring's identity is its random label, mixed with the file's inode and birth time. The label alone would make a node that was
seeded with a copy of another's ring count as the same disk, and that pair would acknowledge nothing.

A cluster's identity is derived from its secret. An identity chosen by the first conductor would survive new keys, but two empty nodes
would then found a new cluster while the third was away, and refuse the only ring with frames when it came back. The price is
`--adopt-ring` after a new `init`.

## A ring that vanishes

Writes to a deleted file succeed, and a write past the end of a truncated one grows it again. So the file is checked before each write,
and ten times a second. The node does not exit: its open descriptor may be the last way to those frames.

## The store's rules in full

- **Repair.** Once a second, a store asks the other likely holders what they have, and copies what it alone holds, newest first. It gives a silent peer 5 s to come back.
- **Copies** count only on rings of different identities, and only while the link that confirmed them is up.
- **Catching up.** A node that starts cannot tell what it has lost. It is ready once each other member says that all it held then has a second copy. Until then, its lack of a frame proves nothing.
