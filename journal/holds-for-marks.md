# Holds for marks

Nodes keep a mark's frames by a hold that each works out for itself. The first design had one hold, from the earliest mark to the latest, over every marked camera. It was built beside holds that later gained shares for keys, repair and a say in `drain`. Together they went wrong in four ways:

- A guest's mark of its own camera, a day long, kept a day of everybody's marked cameras.
- The hold had no `start` or `end`, so a run that another era had dated was not kept.
- Marks and playlists counted against the machines' room in the catalog, and pushed closed sources out.
- Repair took the hold for a recording's, as below.

## How many holds

| Option | Verdict |
| --- | --- |
| One for each mark, or each camera | Exact, but a store reviews each hold against each log twice a second, beside live frames. That is 10 million pairs at 4,096 marks and 2,400 cameras. We did not measure it. |
| One for each key | Chosen. A key can then keep no more than it could with a recording. Status adds them up as one. |

Their ids have 32 zero bits, and a node refuses a recording with such an id.

## Second copies

| Option | Result |
| --- | --- |
| Treat marked frames as a recording's | They outlast each disk in turn, but `finish` and `drain` wait for copies. |
| The same, but excuse those that no peer has room for | We wrote this first, and its test passed with the change undone. A mark lapses on a full ring, so that ring always says it has room, takes the copies, and overwrites them. With a mark of 2 minutes, the copying never ended, and nor did `finish` or a drain. |
| Copy them only to rings that can grow, and wait only for those | Chosen |

So a node that leaves for good takes marked frames with it if every other disk is full. That is the rule that marks lapse on full disks, of which status warns.

The tests are `Desk.*Mark*`, `NodeCatalogTest.PlaylistsPushNoSourceOut` and `HeldOnUnequalRings.AMarkThatNoOtherNodeHasRoomForHoldsUpNeitherFinishNorADrain`.
