# Finals day on separate machines

## The question

Does all of finals day's shape hold through a rack's loss, with its 800 streams, 200 outputs and 12 nodes, when live frames go by the lane between real machines? Where does the time go?

One machine of 32 cores cannot answer that. A quarter of the show takes 11 cores there and goes by TCP, and the lane has only ever run on loopback or through our own packet switch.
The smallest cluster that can has a machine for each node, 24 for the clients, so that each takes in under 4 Gbps, and one for the reference clock.
