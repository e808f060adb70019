# Sending frames ahead

A [gateway](one-way-to-deliver.md) has since replaced all of this.

## Problem

A plain client got a group's frames with its seal, 0 to 50 ms before they were due, and the age limit is 90 ms after that. So a burst lost
frames with no fault at all: 48 keyframes at once are 16 MB, or 128 ms at 1 Gbps. On cloud machines plain clients held in 0 of 5 runs.
The node's barrier had most of those frames 750 ms early, and the design had meant only the seal to be late.

Our scenarios had capped a plain client's path only as a fault. The simulator showed the loss as soon as one gave it an ordinary capacity. With that switcher on a gigabit link, 19% of frames
were delivered. The checker still passed the run, since it excuses an output's own link, so that test counts frames.

## Options

| Question | Kept | Passed over, on paper |
| --- | --- | --- |
| What is sent | Payloads, as EarlyFrames. Groups and seals are as they were. | Sealing earlier, which gives up frames that arrive 100 ms before they are due |
| When a client forgets one | When it accepts a group of that instant or later | On use: `decode_order` uses a frame twice, and a gap never does |
| How a frame is named | Camera, run and index | Its hash: a still picture repeats payloads. Its instant, which our client first used: two runs can share one. |
| How the node learns of frames | The barrier tells of each as it arrives | Scanning the tracks at each step: 3.5 million entries a second for a whole show |
| When they leave | Just after a seal or Heartbeat, in the same write | A timer of their own, which would put them ahead of the next seal |
| How fast | A fixed multiple of the least rate that meets every deadline | Following the link's queue. The kernel hides most of it, so clients would have had to echo. |

The pace needs no history. At 1.25 times the least rate, a steady show settles a fifth of the barrier's lead ahead, about 150 ms, which covers a move.
The other 550 ms or so spread a burst. The node sends nothing early while its own queue for the link is over 64 KB.

## Choosing the multiple

Frames in gaps, over 3 simulated seeds of 10 s, with one-link clients. A *switcher* takes 384 Mbps, and there are three. The *operators* are twelve of 48 Mbps.

| Show | Before | 1.25 | 1.5 | 2 |
| --- | --- | --- | --- | --- |
| Switchers on 1,000 Mbit, keyframes together, a node dies | 259,200 | 0 | 0 | 0 |
| The same on 500 Mbit | 259,200 | 0 | 10,608 | 7,488 |
| Switchers on 430 Mbit, keyframes apart, a node dies | 25,823 | 0 | 0 | 86,636 |
| Operators, nodes on 600 Mbit, keyframes together, no fault | 57,214 | 0 | 0 | 0 |
| The same, and a node dies | 87,210 | 0 | 0 | 0 |
| The same on 400 Mbit | 137,616 | 6,216 | 9,341 | 8,311 |
| Operators, `cloud = true` on 1,000 Mbit, no fault | 44,503 | 0 | 0 | 0 |
| The same, and a node dies | 80,217 | 259 | 271 | 854 |
| Switchers on 350 Mbit, which is too little | 102,282 | 200,176 | 209,703 | 221,421 |

We began at 1.5, for the longer margin. It overfills a tight link while the margin is rebuilt after a move. At 1.15, on 6 seeds, the 400 Mbit nodes lost more.

The last row was a regression: the link was spent on frames of cameras that awaited a keyframe. The barrier now tells only of keyframes and of cameras
that have a frame to release. That brought the row to 70,080.

## Real TCP

Each node and each half of the clients ran `drill-share` in a network namespace, with TLS, behind `tc tbf rate R burst 128k latency 50ms`. A blackhole rule
cut one node off at 6.3 s of 12. Keyframes came together, and half of the clients had one link. Each pair of runs shared a seed and ran side by side, at `21251f0` and `fd5d6f8`.

| Shaped | Fault | Timely frames withheld before | After | Longest freeze after |
| --- | --- | --- | --- | --- |
| Two switchers' links, 1,000 Mbit | None | 37,440 of 69,120 | 0 | 5.6 ms |
| | Each node in turn | 34,560 to 43,200 | 0, 0, 0 | 60 ms |
| Twelve operators' nodes, 600 Mbit | None | 1,273 of 103,680 | 0 | 11 ms |
| | Each node in turn | 13,386 to 16,507 | 0, 0, 0 | 49 ms |
| The same, 450 Mbit | Each node in turn | 16,508 to 27,893 | 0, 0, 0 | 50 ms |

On unshaped links, new clients at old nodes held through a cut, and so did old clients at new nodes.

## Cost

`kestrel.toml` for 15 s, with all 36 live outputs plain, on 14 cores of a machine that had other work. These are two pairs of drills each, at the same two commits. All held.

| | Node cores: before | After | Output cores: before | After |
| --- | --- | --- | --- | --- |
| No keys | 0.89, 0.97 | 0.92, 1.01 | 0.80, 0.84 | 0.85, 0.96 |
| TLS | 1.63, 2.22 | 1.74, 2.30 | 1.24, 1.74 | 1.43, 1.90 |

So nodes pay 3 to 7%, and outputs 6 to 15%. A node's peak memory stayed near 445 MB, and an output's rose from 26 MB to 40.

## What still fails

- **Clients pile up on one survivor.** On 450 Mbit nodes, 3 of 8 simulated seeds lost frames half a second after a death. One survivor had drawn most of the clients,
  more than its link carries. We first blamed the trunks' refill, but slowing that from 3 times the show's rate to 2 or 1.5 did not help, and cost switchers on 500 Mbit
  frames. A client would have to choose its node by load.
- **One link, no lead, and a cloud's round trips.** Silence, a handshake and a Watch seem to take more than the 90 ms. A node's death lost frames in 4 of 6 simulated seeds, and in none with a lead and a standby.
- **A B-frame's reference.** We ran 3,000 explorer seeds with every output plain, once with a standby and once with one link. 213 runs failed before and 210 after, nearly all
  the same ones. 200 of them [lost a reference](moving-a-plain-client.md#b-frames). References are now sent ahead with their B-frames, so the client may well hold it. But to release
  it the client would have to seal a group and edit its cursor, with no node. We left that.

None of this has run on separate machines yet.
