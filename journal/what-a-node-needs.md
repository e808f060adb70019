# What a node needs, and how that grows with the cluster

## Problem

The sizing page charged 0.5 cores for each 100,000 frames a second, in or out. For 1,440 light cameras it gave 1.5 cores a node, and they took 0.53. It had no term for links, and gave a fifth of what a light show took on twelve nodes.

## The fit

We chose round weights that make the worst error least, over ten loads. So this is a fit, and no load was held back to test it. All were encrypted drills on one shared machine, one run each. Those marked * are from before the index and the lanes were made cheaper.

| Load on one node | Gbps in, out | Thousand frames a second in, out | Agents and outputs | Cores | By the page |
| --- | --- | --- | --- | --- | --- |
| 120 light cameras on 3 nodes, by lanes | 0.04, 0.09 | 5, 10 | 51 | 0.13 | 0.12 |
| 480 on 12 | The same | The same | 204 | 0.21 | 0.24 |
| 360 cameras | 1.9, 4.0 | 14, 30 | 153 | 0.62 | 0.65 |
| The same, as a survivor | 2.9, 6.1 | 22, 45 | 153 | 0.97 | 0.89 |
| 1,440 light cameras | 1.0, 3.0 | 58, 182 | 82 | 0.53 | 0.59 |
| The same, as a survivor | 1.4, 4.6 | 86, 274 | 82 | 0.78 | 0.83 |
| 32 cameras to 16 outputs, three nodes together | 1.0, 8.7 | 4, 33 | 75 | 0.65 | 0.69 |
| 720 cameras * | 3.8, 8.1 | 29, 60 | 306 | 1.32 | 1.26 |
| The same, as a survivor * | 5.8, 12.1 | 43, 90 | 306 | 1.72 | 1.74 |
| 81 Gbps, as a survivor * | 1.9, 40 | 14, 300 | 102 | About 2.6 | 2.47 |

`check` scales what a node uses now by the traffic that it would take over, which is 1.5 times on three nodes. The three pairs above grew by 1.56, 1.47 and 1.30, so we left its rule alone. We did not run `check` itself beside those drills.

## Cost grows with the cluster

The first two rows are the same share of a show, and twelve nodes each pay 1.65 times what three do. The goal was 1.2 from 3 to 30, so it is missed. These cameras are light, which makes links count for more: at 8 Mbps the page gives 1.5.

An agent has a link to every node, and beat on each four times a second. One that has none of its cameras now beats once a second. Twelve nodes took 2.57 cores with that and 2.75 without, one run each, which is no more than such runs differ by. In virtual time such a link carries 183 bytes a second, in place of 318.

We did not build one pair of stores for each machine, or placement by load. A camera's name is what brings its rival agents, its outputs and repair to the same stores without any lookup, and programs of the last release work it out too.
A map from cameras to machines would have to reach all of those before the first frame, and change when an encoder moves. And it would spare only the agents' links: an output of 16 cameras from different machines still subscribes at 24 of 30 nodes.
