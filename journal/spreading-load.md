# Spreading outputs over the stores

## Problem

Placement by hash evens out what nodes take in, but not what they send, because a few cameras are in most subscriptions.
Outputs took turns between a camera's two holders. At 30 nodes the busiest node still sent 4.7 Gbps against a mean of 2.6 in
`sim`, and 5.1 against 2.7 on real machines. At 100 nodes it was 6.8 against 2.5.

## Options

| Way | Why, or why not |
| --- | --- |
| The conductor assigns sources | Not built. It would need every subscription, and send each output its own view. |
| Agents send a hot camera to more stores | Not built. The agent's uplink is the narrowest link, and it would pay for the camera's popularity. |
| Each output moves cameras by chance to a quieter holder | Kept. A store's load rides on the answer to each credit, so it costs no message. |
| Holders pass a hot camera on to further stores | Kept, for what two holders cannot carry however the rest is moved. |

The load is what readers have asked for, which changes the moment that one moves. Bytes sent would lag by their averaging
time, and outputs would overshoot. Mirrors hold frames only in memory, so rings keep their size. To an output a mirror is one
more holder, so its death needs no new rule.

Both are in d447a5b. Mbit/s out, mean and busiest, under `sim` unless marked:

| Show | Before | After |
| --- | --- | --- |
| Ten times, with a power loss | 2,567, 4,658 | 2,576, 2,850 |
| Ten times on separate machines, in its tenth second | 2,750, 4,682 | 2,758, 2,934 |
| 48 cameras on 8 nodes | 59, 113 | 59, 67 |
| One camera of 20 Mbps, 200 outputs, links of 1,800 | 12% of frames released | All, and the busiest sends 620 |

## What failed first

The last row held with one seed, and then failed with half of eight. Three things were wrong:

- A camera whose source had failed stayed where it was for 2 to 30 s. The holders' queues at the start looked like failures,
  so outputs herded and then could not spread. Now only the store that failed is shunned.
- A mirror that was 250 ms behind was skipped, though its frames were not needed for another second.
- Mirrors began 0.9 s after the first frame. Until they do, the two holders carry everything, so it is now about 0.5 s.

## Wide outputs

An output had one connection to each store. With 100 ms on the path, one of 180 cameras got 16% of its frames in `sim`, and gets
all of them with a second set of connections (793c961). On real machines 1 ms apart, a bare bulk transfer over one connection
reached only 460 to 600 Mbps, so we expected a 240-camera output to fail there too. It held either way. Switchers
later got a second connection too, for [lossy paths](lossy-paths.md).
