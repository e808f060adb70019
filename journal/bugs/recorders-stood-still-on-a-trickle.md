# Recorders stood still on a trickle

**Found by** drills on separate machines, and then `failover_on_full_links` in the simulator.

**How it showed.** A node failed, live frames took nine tenths of the others' links, and complete outputs gave nothing for 2 to 4.3 s.

**Cause.** A node always leaves recorders a thirtieth of its wire, and a trace showed that they got it. But a recorder that is behind asked for up to 64 frames of a camera at once,
stores serve fetches in order, and a group needs every camera. So it waited until a second of each camera had come, at a fifteenth of their rate.

**Fix.** A complete output that is no replay, and is within a minute of the present, asks for 50 ms of each camera in turn. That is what it asks for anyway while it keeps up.

| Seeds of 24 in which a recorder stood still for 2 s | 280 Mbps a node | 290 | 300 |
| --- | --- | --- | --- |
| Before | at least 20 | 22 | 10 |
| After | 0 | 0 | 0 |

**Test.** `tests/scenarios/recorders-go-on-by-a-trickle.toml`.

**Still open.** At 280 Mbps a live output sheds cameras in 1 of those 24 seeds.

**Cost.** Catching up the last minute takes up to sixteen times as many requests, and smaller reads. We did not measure that on real processes.
