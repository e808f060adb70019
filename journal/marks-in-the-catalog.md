# Marks in the catalog

**Problem.** Marks and playlists must be shared by thirty operators, outlast a restart and a node's loss, and keep their frames past a history of two minutes.

## Where they live

| Option | Verdict |
| --- | --- |
| A file at the router or multiview, like routes | One machine's disk, and two gateways would not share it. |
| A hold for each mark, with the name inside | Each hold takes a link to every node, and `finish` would have to learn to pass over them. Each node also compares every hold with every camera twice a second, which is a million comparisons for 4,096 marks of 240 cameras. |
| The conductor's view | Nothing of it is on disk, and it goes to every agent. |
| Records in the catalog | Chosen. Nodes already keep, exchange and confirm records of any kind, with no vote. |

Other records have one author, and a mark has many. Two gateways that chose one version would leave the nodes apart for good, so a version is the time of day with random low bits, and always above the last. The later change wins whole.
Within one gateway, each change reads and writes on one thread, and appending to a playlist is an operation of its own, so operators do not undo each other.
A deletion is a record with no body. The newest 2,048 are kept, so a node that was away for more deletions than that can bring a mark back.

## Keeping the frames

| Option | Verdict |
| --- | --- |
| Pin a mark's segments, and reuse those around them | The least disk. But the ring's horizon, its chapters, repair and the word `expired` all rest on its being reused oldest first. |
| Copy the frames to the gateway | One copy, which other readers cannot list. |
| Hold from the first mark to the last | Chosen. Since a ring is reused in order, the oldest mark decides its size anyway. Each node works that one hold out from its own catalog, so no gateway need be running. |

The price is that rings grow to keep the whole show since the oldest mark: 0.6 TB an hour on each of Kestrel's three nodes. Status warns before a disk is full.
A full disk ignores marks, since with `when_full = "refuse"` one forgotten mark would otherwise stop the show from being saved.

In virtual time, all 100 frames of a mark replayed after three histories and the loss of each disk in turn. With the mark deleted, none did.

## The API

It is served by the multiview, which already has HTTPS, passwords and the list of cameras, so the desk needs no second origin or certificate. Serving it from the router would have put web threads beside live frames.
The multiview calls the router with its node's key and names the operator's, and the router applies the rule that it has for `route`.
Every exchange in the tests is checked against `docs/openapi.yaml`, and one test fails unless each operation there has succeeded.
