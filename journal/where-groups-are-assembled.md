# Where groups are assembled

## Problem

The first plan put the barrier in a node: an output keeps one connection, and its node pulls the cameras from their holders. With
three nodes, a third of the cameras take an extra hop. With thirty, nearly all do, and the node is one more thing whose death
must be hidden. The other way runs the same barrier in the output library, fed by the stores.

We built the barrier once, against `Host`, so both are the same code. `through_node` picks the first way.

## Numbers

Shows of 80 cameras, 10 operators, 2 switchers and 2 recorders for each node. Traffic is from `sim` at 8 Mbps, for the mean node
and the busiest. CPU is from one `drill` each, on a 32-core machine that had other work.

| Nodes | Mbit/s out, library | Through a node | Node cores, library | Through a node |
| --- | --- | --- | --- | --- |
| 3 | 2,463, 2,520 | 4,118, 4,710 | 1.39 | 2.88, and 9% of frames were lost |
| 10 | 2,462, 2,911 | 4,638, 6,067 | 3.23 at 0.8 Mbps | 4.83 at 0.8 Mbps |
| 30 | 2,463, 4,927 | 4,824, 13,095 | 7.19 at 0.8 Mbps | 9.21 at 0.8 Mbps |

Both 30-node drills overloaded the machine and lost most frames, so their CPU says little. The comparison flatters the library:
our node runs a barrier for each client, where the plan pulled each camera once for all of a node's clients. That would
bring three nodes to about 1.25 times the library's traffic (calculated), and would save much less at thirty.

Work did not move to the outputs: they used 1.33 cores in all with their own barriers, and 1.14 without.

## Choice

The library. A node's traffic stays flat as the cluster grows, there is no cutoff before the due time, and hiding a dead barrier
is no longer a problem at all. It costs messages: an output talks to most nodes, so a node's grow from 32,000 a second at three
nodes to 52,000 at thirty. The other way stays for clients that can keep only one connection. It is meant for a few of them. When
all 42 used it, nodes were slow enough for clients to take them for dead.

The baseline for later comparisons is the commit tagged `first-show`, the first at which stock ffmpeg and the whole 240-camera
show both ran.
