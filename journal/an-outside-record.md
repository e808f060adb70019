# An outside record

A model which wrote none of the code made this record, from the brief and the manual. It ran 88 shows of real processes, with 1,745 faults. Encoders sent 20.1 million frames, and outputs got 84 million.

No saved frame vanished without a gap, came twice or had wrong bytes. No output went back in time, and the widest group spanned 7.1 ms. There were [seven lesser breaches](#breaches), of which two are gone at the last commit tested.

Most shows ran on 8c57bc14b. The most telling ran again on 193e8e9fb and f8c425e2b.

## The promises

| From | Promise |
| --- | --- |
| The brief | A group spans at most 8.3 ms, and its bytes are the encoder's. |
| | An acknowledged frame is on two nodes. Each output gets it once, or a gap that names it. |
| | Instants rise strictly, through failover too. |
| | No live frame is older than 1.5 s. A late source is marked, and holds up no other. |
| | Outputs resume within 2 s of a node's failure, on a keyframe. |
| [The manual](../docs/promises.md) | A genlocked exposure leaves in one group, a frame's bound is true, and so is a gap's reason. |
| | A timely frame is released through the fault of one node, rack, network or building. Recorders pause for under 2 s. |
| | The two copies are in two racks or buildings. A frame that has waited 1 s survives its agent's crash. |
| | `record` has every acknowledged frame, and `finish` says safe only when it is. |
| | Relays bring each camera over the line once, and either may fail. |
| | A standby takes over within a GOP and 100 ms, no exposure comes twice, and a clip has what was on air. |
| | A pair of routers gives one exposure one timestamp, both obey each order, and either may die. |
| | A late reference comes once, is in `to_decode`, and is in no gap. |
| | At delays of up to 40 ms, a node's failure is hidden 12 ms after the encoder. |

The manual also makes promises about keys, upgrades, small links and stock encoders, which were [not tried](#not-tried).

## Method

The load script and checker extend an earlier outside tester's. They share no code with the product's checkers, and are not in this repository.

- Each host has its own network namespace, and a clock that drifts by up to 200 ppm. A program behind a TUN device delays the line to a site or a building. Rings are in memory.
- The encoder speaks [the protocol](../docs/protocol.md), and logs each frame and acknowledgement. In the newer shows a frame is a real H.264 picture, with its true capture time and a checksum in an SEI.
- Outputs use the C library or the plain protocol, and log every group. Routers are read with `srt-live-transmit`. Files and clips are read back through ffprobe, and 3.6 million saved frames were looked for in `record`'s files.
- Each show ends with `finish`, a replay, and a reading of every ring by its documented format.
- Each show had 1 to 7 cores of its own, on a busy machine of 32. A timer logs stalls, and a missed deadline during one is excused. At delays of up to 100 ms, that takes a stall of 4 ms.

The earlier checker named 39 of 40 faults that were planted in a real record. Its self-test probably hid the other among like rows that the record already had. The checks of the newer features had no planted faults.

## The shows

Figures for several runs are parted by slashes. A fault counts once for each process that it hits, and a frame is released once for each output. A number under "Found" is that of a breach.

### The main job

| Show | Thousands of frames sent | Thousands released | Faults | Found |
| --- | --- | --- | --- | --- |
| 240 cameras, 1.8 Gbps, 12 machines; one node at a time | 1,213 | 3,035 | 3 | Nothing |
| The same on two networks, with 23 outputs; a network and a machine fail | 1,645 | 6,701 | 29 | Nothing |
| 240 cameras, 1.1 Gbps, six nodes; one of three racks at a time | 1,934 | 4,912 | 6 | Nothing |
| 240 cameras, 0.6 Gbps, 30 machines, 33 outputs; a node and a machine | 1,810 | 7,091 | 11 | Nothing |
| 240 small cameras, all in one `record`, which is killed and paused; a node and a machine | 1,629 | 3,544 | 26 | Nothing |
| 240 cameras, 1.8 Gbps, 60 machines, 33 outputs | 2,067 | 5,548 | 8 | Too much for 7 cores; see below |

Apart from the overloaded one, these shows withheld no timely frame, and no healthy camera's live picture froze for over 25 ms.

### Random faults among 16 cameras

| Show | Thousands of frames sent | Thousands released | Faults | Found |
| --- | --- | --- | --- | --- |
| `one`, seeds 7101 to 7103: one node at a time, and agents and outputs | 94 / 87 / 115 | 606 / 714 / 705 | 32 / 31 / 35 | 1 |
| `rack`, 7201 to 7203: the same with racks | 83 / 77 / 70 | 572 / 636 / 490 | 35 / 44 / 40 | 4 |
| `edge`, 7301 to 7303: only agents and outputs | 97 / 101 / 90 | 763 / 589 / 726 | 18 / 25 / 23 | Nothing |
| `wild`, 7401 to 7403: several nodes at once | 84 / 104 / 73 | 551 / 690 / 554 | 38 / 37 / 30 | 6, and one split |
| `blackouts`, 7501 to 7503: all nodes at once | 79 / 87 / 92 | 541 / 487 / 684 | 64 / 131 / 51 | 6, and splits |
| `calm`, 1 and 2 | 30 / 32 | 225 / 220 | 0 / 0 | 1 |

### Newer features

| Show | Thousands of frames sent | Thousands released | Faults | Found |
| --- | --- | --- | --- | --- |
| Two networks die, flap, lose a cable or lose packets, beside a node's or a rack's fault | 79 / 399 / 253 | 466 / 2,099 / 1,252 | 12 / 12 / 50 | 2, 3 |
| The networks in turn die, lose one direction, or lose their carrier | 95 / 297 / 99 | 608 / 1,902 / 631 | 10 / 14 / 14 | Nothing |
| One network loses 36% of its packets | 105 / 200 | 672 / 1,322 | 7 / 3 | 3 |
| The same after the other's outage, at 10, 10, 20, 36 and 36% | 99 / 261 / 261 / 296 / 261 | 631 / 1,684 / 1,688 / 1,872 / 1,659 | 7 / 6 / 6 / 7 / 6 | 2, 3 |
| Relays, 20 or 30 ms from the nodes, fail and restart in turn; nodes, networks and the line too | 20 / 205 / 176 | 95 / 987 / 730 | 3 / 14 / 22 | Nothing |
| Relays on two networks, 40 ms away, with an agent's faults | 288 | 1,184 | 21 | 2, for four frames |
| Standbys: the source on air dies, hangs, blinks or is ordered off, often with a node or a rack | 19 / 143 / 173 / 309 | 88 / 607 / 642 / 1,130 | 2 / 15 / 88 / 57 | Nothing |
| The source on air gets SIGTERM, with and without a node's power loss | 97 / 95 / 101 | 419 / 427 / 438 | 12 / 7 / 14 | Nothing |
| Standbys, racks and two networks together | 104 | 432 | 36 | Late takeovers; see below |
| A building, 9.6 ms away, loses power, its disks or all its links, for up to 80 s | 23 / 279 / 156 / 68 | 172 / 1,909 / 1,022 / 386 | 9 / 36 / 41 / 9 | Nothing |
| The same on two networks, with faults of an agent and of recorders | 153 | 1,000 | 84 | 4 |
| Only the line between the buildings is cut | 147 / 48 | 888 / 247 | 79 / 8 | 5 |
| A pair of routers, under orders, loses a router or a node | 22 / 52 / 50 | 67 / 156 / 116 | 4 / 10 / 10 | 7 |
| The same with faults of two networks | 46 | 108 | 39 | Void: the faults also hit the SRT readers' only path, and damaged their streams |
| Late references, for encoders that straddle delays of 40 to 1,400 ms | 162 / 175 | 928 / 930 | 25 / 31 | Nothing |
| Delays of 20 to 100 ms through a node's faults, with 16 cameras, and 60 of 7.5 Mbps | 108 / 394 | 740 / 2,380 | 8 / 7 | Nothing |
| The same through a network's faults | 125 | 791 | 16 | 3, and seven frames missed at 20 ms under 36% loss |
| One agent restarts again and again | 29 / 21 | 66 / 56 | 20 / 11 | 4 |
| Complete outputs add and drop cameras: the controls of breach 1 | 9 / 8 / 8 / 9 / 9 / 8 | 40 / 38 / 36 / 60 / 57 / 49 | 0 / 0 / 0 / 0 / 0 / 0 | Nothing |
| The same with B-frames, a GOP of 10 and short takes | 8 / 8 / 8 | 49 / 49 / 48 | 0 / 0 / 0 | 1 |

### On newer commits

| Show | Thousands of frames sent | Thousands released | Faults | Found |
| --- | --- | --- | --- | --- |
| 193e8e9fb: 36% loss after the other network's outage | 261 | 1,686 | 6 | The rest of 2 |
| 193e8e9fb: one agent restarts | 29 | 65 | 20 | Nothing |
| 193e8e9fb: adds and drops | 8 | 50 | 0 | 1 |
| f8c425e2b: 240 cameras, 1.8 Gbps; one node at a time | 1,047 | 2,442 | 2 | Nothing |
| f8c425e2b: adds and drops | 8 / 8 / 8 / 8 | 49 / 48 / 50 / 48 | 0 / 0 / 0 / 0 | Nothing |
| f8c425e2b: 20% loss after the other network's outage | 192 | 1,271 | 4 | 3 |
| f8c425e2b: the buildings' line is cut for 50 s | 38 | 201 | 8 | 5 |
| f8c425e2b: standbys whose sources blink | 89 | 344 | 31 | Nothing |
| f8c425e2b: `rack`, 7201 | 83 | 573 | 35 | Nothing |
| f8c425e2b: `blackouts`, 7501 | 50 | 359 | 30 | 6 |

## Breaches

| | What happens | Control | At the last commit tested |
| --- | --- | --- | --- |
| 1 | With no fault, a complete output with `instant_picture` drops a camera and adds it again. It gets a stale part of a GOP, and a false `late` for a frame from before the add. `finish` then fails, and says that frames are lost for good. That was 9 of 219 adds. | None without `instant_picture`, without B-frames, or with endless takes | Gone at f8c425e2b, in about 1,000 adds |
| 2 | One network loses 36% of its packets, 5 s after the other's outage has ended. Outputs at 250 and 500 ms shed cameras, and pictures freeze for up to 7.7 s. In the reverse order, timely frames are missed as the network dies. | The same loss with no earlier outage, and outages alone | The first is gone at 193e8e9fb. The reverse order still freezes pictures for 1 s, at 150 and 250 ms. |
| 3 | A recorder stays on a network that loses 20 or 36% of its packets, and pauses for up to 6.4 s. | Under 1 s when a network dies outright | Mended for 36% at 193e8e9fb. **At 20% it still pauses for up to 5.1 s** at f8c425e2b, whose manual says that it leaves such a network. |
| 4 | After an agent's restart, its genlocked frames leave 2.08 ms beside their exposure's group, for up to 0.6 s. That was 1 of 11 plain restarts, and about half of those in a cut. | Shows with no restart | Gone at 193e8e9fb, in 10 restarts in cuts |
| 5 | Only the line between two buildings is cut. After about 30 s, the one without the conductor calls its own cameras `unsynced`, on and off, until the line returns. The manual did not cover this fault. | Cuts of up to 13 s, and a building's whole loss | Open at f8c425e2b |
| 6 | Around a restart of most or all nodes, a live output calls frames `unsynced` that are members of groups at another output. | Shows with one fault at a time | Open at f8c425e2b |
| 7 | A router of a pair that wakes from a pause shows the former camera for up to 0.7 s, though the other has obeyed a route. One that is cut off from the nodes fails a `route`, which does not then try the other. | With both healthy, they agreed on every exposure | Not run again |

### Since this record

The outside tester checked none of this.

- **Breach 5 was mended** in c2ba53e62 ([the cause](bugs/an-arbiters-answers-cut-coasting-short.md)). The fix's author checked it with a new test, and with one run of the tester's own show, which gave no `unsynced` frame in a cut of 70 s. A cut of over 75 s still ends in `unsynced`, as [the manual](../docs/buildings.md#what-happens) says.
- **The rest of 2 and 3, and all of 6 and 7, are open.** Each is [a known issue](../docs/known-issues.md) with a test that was seen to fail. The test of 3 shows only that a link is slow to leave, and that of 6 only an output that starts in the outage.

## Inconclusive

- **The overloaded show** had rings of 12 s, and status said that the nodes were short of CPU. Order, bytes and "once or a gap" held. It shed 2 million frames, and three groups came at up to 1,518 ms. Its complete output named 550,000 saved frames `unavailable` or `late`, where `expired` may be truer for the first. Frames whose saving was put off waited for over 2 minutes, where the manual says one. `finish` and `record` rightly failed.
- **Late standbys.** Twice a takeover froze pictures for 100 to 480 ms longer than promised: once under 36% loss, and once 2 s after a network's outage. Three shows with no network faults did not repeat it.
- **Splits in outages.** Exposures split in three shows with several nodes down, and complete outputs called frames of other eras `unsynced`. The manual allows some of both, and they were not traced.
- **A drop in an outage.** A complete output that dropped a camera while all nodes restarted named 15 saved frames `unavailable`, and `finish` failed for them.
- **A spare.** Complete outputs called 95 frames `superseded` with no other frame given nearby. The other run was probably awaiting a keyframe.
- **An old picture.** Twice a reader's first picture after its router's pause was over 4 s old. The reader's own buffer may have held it.
- **Short delays.** At 20 ms, pictures froze for up to 1.1 s at moments that the stall timer or a late encoder excused. At 100 ms, four frames were missed as a cable failed, which two directed shows did not repeat.
- **A slow `finish`.** With full rings and a replay open, it once waited 25 s for 245 second copies, and timed out.

Rows that the manual explains are not counted as found. Those are a take's last frames from an encoder that does not state `pts_is_a_clock`, a gap of run 0 at an output that closes during a machine's fault, and frames that small rings had overwritten.

## Not tried

- The brief's whole show of 60 machines and 42 outputs on enough cores, separate machines, or any show of over four minutes.
- Real disks, so nothing here shows that a sync survives a power loss.
- Replays to air, the multiview, the plugins, `serve`, `ingest`, sound, the archive, `export` and the show file.
- Keys, upgrades, `drain`, `promote`, outside references and small links.
- Standbys behind relays or routers, and a pair of routers on two networks.

## Again after the last fixes

One of the developers ran the same programs and checkers again on 99bfb794, with new seeds. Ten shows had 258 faults, 870,000 frames in and 5.0 million out. No saved frame vanished without a gap, came twice or had wrong bytes, and no group was too wide.

| Show | What the checker found |
| --- | --- |
| `edge`; relays; a building's loss; 50 s without the line between buildings | Nothing |
| `one`, `rack` | A few frames in a row were `unsynced` at every output, three times. That looks like the take's last frames of the earlier runs, but we did not trace it. |
| `wild`, `blackouts` | Breach 6 again, and in `wild` ten split exposures during an outage and more `unsynced` frames. In both, the complete output that keeps changing its cameras named about 500 saved frames `unavailable`, so `finish` failed. That is now a known issue. |
| Standbys | One frame was withheld from one live output, just after its machine's cut. |
| A pair of routers | Breach 7 again. As one router was stopped, two orders failed and its reader missed a picture. |
