# An arbiter counted as a building's node

## In the clock

A review found this by reading. `FarRacks` took any round trip that was shorter than the line as proof of a machine's own rack. But an arbiter can be nearer than that from both buildings.
An agent that had met only the arbiter then called both buildings far. A one-way queue of 9 ms in its own building passed for the line, so its clock could be 4.5 ms wrong with a bound of under 1 ms. A far arbiter's path was also taken for the declared line.

Simulated shows missed it, since their three places are equally far apart.

Another machine's arbiter now has no rack there. The two arbiter cases of `far_racks_test.cpp` failed before, each by 4.5 ms.

## In the checker

`--buildings` seed 1068 failed as `unsaved`. Our first answer was to stop drawing drains and endless faults of nodes, which a review refused as a workload narrowed to pass. With them drawn again, 5 of the seeds 1000 to 1099 failed.

The checker counted three racks, and so took two to be left for saving after any one's fault. But the third holds only arbiters.

| Seeds | What was left | Why no frame could be called saved |
| --- | --- | --- |
| 1002, 1017, 1041, 1066 | One disk, after a drain and a building's loss | Saved means two disks |
| 1068 | One building, and a node of 2 Mbps in the other | Copies go to two racks for as long as two answer |

The checker now allows a wait in just those two states, and all 100 pass. `BuildingFaults.*` checks that a building which is gone excuses none. Seeds 1017 and 1068 are kept as scenarios.

Agents could instead give up a slow building, and save twice in the other. We did not build that: frames that were called saved would then be lost with one building, while the other was up.
