# Three wrong answers on cloud machines

[Finals day on 37 cloud guests](../finals-day-on-separate-machines.md) showed them. We reproduced each in a small simulation, and fixed none. Each is [a known issue](../../docs/known-issues.md) with a test.
The drills' verdicts keep neither frames' bounds nor the nodes that saved them. So the causes below are the simulations', and only likely for the drills.

## A distant genlocked camera left its exposure's group

In the drills, 1% of exposures split, with the old build and the new, from 4 to 8 s after a rack's loss. We simulated six nodes, and three near and three distant cameras.

| Show | Seeds that split, of 20 |
| --- | --- |
| Busy hosts, cameras 70 ms away, and the conductor's rack is lost | 7 |
| No fault | 2 |
| The fault, with every camera near | 0 |
| The fault and the distance, with no extra wait for a core | 0 |

In the two that we traced, the frame that left had a bound of 3.4 and 4.0 ms, of the 4.15 that a window allows. No clock was outside its bound. A declared asymmetry, queues both ways and a handover's doubt add up.
It is [the case that we could not cure before](exposures-split-after-handovers.md#when-a-camera-holds-its-tick). The assumptions name it only after a handover, for a few seconds. But it needs no fault, and in one show it took 36% of the exposures.

## Free-running cameras filled five groups

Cameras 2 ms away did so in 0, 1, 4 and 15 of 20 seeds, with 1, 2, 3 and 4 ms of jitter. In the two that we traced, each crowded stretch had a bound of 2.14 to 2.21 ms, and four windows [allow 2.07](exposures-split-after-handovers.md#five-groups-in-a-period).
The page on timing states that limit. The checker excuses a wide bound only where the scenario explains it, and a drill's scenario does not know the real path.

## Frames that were saved in time were called `late`

We first took all 672 false marks of the drill for these. But it had only 7 `late` frames, and 665 `slow_output`, which make up that sum. The checker calls that reason false unless it knows that the output was held up. These hosts did stall outputs, so those marks may well be true.
A later run had 421 false marks, with 149 frames `late` and 377 `slow_output`, so at least 44 were of this kind.

A live output asks a camera's first three nodes. If all but one answer promptly without a frame, it concludes that no two nodes had it in time. But an agent whose nodes were slow has saved it further down the ranking.
The output looks there after a silence or a hole, but not while it seems to be cut off itself, and it can name the hole before it has looked.

Paused nodes, agents and outputs never showed it, nor did one slow link. It took queues at up to four nodes at once, which is more than one fault at a time. The checker excuses a false `late` then, so we took that excuse out for these counts.
The test has cables that drop out instead, and shows it to the unchanged checker in 2 of 60 seeds, or none with three nodes.

| The output | Seeds with a false `late`, with 12 nodes | With 6 |
| --- | --- | --- |
| As it is | 8 of 32 | 12 of 32 |
| Calls a hole `missed` unless it has asked every node | 5 of 32 | 9 of 32 |
| Always asks every node | 0 of 24 | 0 of 24 |

With 3 or 4 nodes, none of 16 seeds showed it. The second row cures too little, and we did not trace the rest. The third gives each node a subscription for every camera of every output, where full loops are already the limit.

We also tried letting the nodes' silence prove nothing until every node has been asked (commit f770b2d56). In the test's show, that took the false `late` from 5 of 120 seeds to none, with six nodes.
The 122 test scenarios with over three nodes passed. But 2 of 230 drawn shows with racks or buildings then called a frame `missed` that had left its encoder too late, which the checker rightly refuses:
`--racks --seed 150300104` and `--buildings --standbys --seed 151400033`. That trades a rare false reason for a weak one in more ordinary shows, so we left it out.
A whole cure probably has the output ask every node before it names a hole, or has the agent tell the usual nodes where else it saved.
