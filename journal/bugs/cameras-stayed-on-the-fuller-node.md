# Cameras stayed on the fuller node

**Found by** `recorders-go-on-by-a-trickle`, when it first ran over lanes.

**How it showed.** A node failed, and live frames needed nine tenths of the other two's links. One was asked for 305 Mbps of its 290, and the other for 210. Outputs shed cameras for 3 s, in 3 of 24 seeds.

**Cause.** An output takes a short queue on all of its links for its own link being full, and then moves no camera. Recorders that catch up keep such a queue at every node.

**Fix.** A camera may always leave a node that says that others fill its wire. No seed of 48 sheds now.

**Wrong guess.** That recorders were taking the live frames' room. A trace showed that the fuller node gave them only their trickle.

**Cost.** If both the output's link and a node's are full, a move sends a few frames twice for nothing.
