# Where groups are assembled

## Problem

The first plan put the barrier in a node: an output keeps one connection, and its node pulls the cameras from their holders. With
three nodes, a third of the cameras take an extra hop. With thirty, nearly all do, and the node is one more thing whose death
must be hidden. The other way runs the same barrier in the output library, fed by the stores.

We built the barrier once, against `Host`, so both are the same code. `through_node` picks the first way.

## Numbers

Traffic is from `sim`, for shows of 80 cameras at 8 Mbps, 10 operators, 2 switchers and 2 recorders for each node. It is Mbit/s out
of the mean node and the busiest. At first (`c78436b`) each client's barrier pulled its own frames. Since `db0b55e` a node pulls a
camera once for all its live clients, over [trunks](moving-a-plain-client.md).

| Nodes | Library | Through a node, at first | With trunks | Messages a second at a node: library, trunks |
| --- | --- | --- | --- | --- |
| 3 | 2,520, 2,553 | 4,118, 4,710 | 2,852, 3,057 | 32,000, 49,000 |
| 10 | 2,502, 2,579 | 4,638, 6,067 | 3,779, 4,716 | 34,000, 71,000 |
| 30 | 2,508, 2,730 | 4,824, 13,095 | 4,160, 5,543 | 39,000, 91,000 |

All but the third column are from c05af9e. Trunks bring three nodes to 1.13 times the library's traffic. At thirty a node's clients have few
cameras in common, so it is 1.66. The busiest node's 13,095 was our mistake: scenarios told plain clients of only eight nodes.

The same shows ran on [separate machines](figures-before-the-deadline-scheduler.md#what-held-on-separate-machines) for 15 s, with TLS, at 4 Mbps so that the links could carry both
ways. Each way ran on the same machines, twice for 3 and 10 nodes.

| Nodes | Node cores: library | Through a node | Mbps out of a node: library | Through a node | Timely frames withheld: library | Through a node |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 0.90 | 1.22 | 1,320 | 1,660 | 0, 0 | 137, 1,389 |
| 10 | 2.87 | 5.03 | 1,320 | 2,100 | 0, 0 | 6,866, 18,343 |
| 30 | 10.9 | 20.2 | 1,325 | 2,300 | 93 | 397,049 |

Earlier, CPU came from one 10 s `drill` each, on 11 cores of a machine that had other work. Every promise held in these. The small show has,
for each node, 40 cameras at 15 fps and 0.25 Mbps, 3 operators and a recorder.

| Show | Node cores: library | Through a node | Output cores: library | Through a node |
| --- | --- | --- | --- | --- |
| 3 nodes, the full show above | 0.72 | 1.06 | 0.62 | 0.85 |
| 3 nodes, small | 0.15 | 0.21 | 0.07 | 0.13 |
| 10 nodes, small | 0.48 | 0.93 | 0.22 | 0.45 |
| 30 nodes, small | 2.04 | 4.32 | 0.82 | 1.29 |

Before trunks, the full show took 2.88 cores against the library's 1.39, and lost 9% of its frames. We first tried thirty nodes with
2,400 slow cameras and 420 outputs. That overloaded the 11 cores both ways: the library released 33% of timely frames, and plain
clients, still crowded on eight nodes, 1%.

We expected plain clients to be the lighter ones. They are not, since ours looks for silence every 4 ms.

## Choice

The library. A node's traffic stays flat as the cluster grows, its CPU is half to three quarters, there is no cutoff before the due time,
and 600 ms of frames in hand hide any pause of a node. The other way stays for clients that cannot keep a link to every node. Three
nodes now carry a whole show of them, though with TLS and a node down they had too little to spare.

The baseline for later comparisons is f2c71c9, tagged `first-show`, the first at which stock ffmpeg and the whole 240-camera
show both ran.
