# TCP or datagrams

## Problem

With CUBIC, 0.1% loss on a 20 ms path cost a machine's cameras 43% of their frames, where SRT lost none at 5% and 60 ms. A sender knows
its rate and its deadlines, so perhaps it should not use a transport that guesses. We built both, under one scheduler and behind one `Link`.

## Which library

| Library | Debian 12, 13 | |
| --- | --- | --- |
| libsrt | 1.5.1, 1.5.4 | Built. Live mode ignores loss, and its timed delivery and dropping can be turned off, which leaves a reliable link. |
| ngtcp2 | 0.12.1, 1.11.0 | Not built. The two releases straddle its 1.0 interface. Debian 12's offers Reno, CUBIC and BBR, with no way to state a rate, so it would guess as the kernel does. Its TLS is GnuTLS there, and our keys use OpenSSL. |
| librist | 0.2.7, 0.2.11 | Not built. It repairs within a buffer of so many milliseconds and then gives up, so saving would need a reliable layer of our own on top. |

Commit 71ba881 has the libsrt links, chosen by `FRAMEALIGN_TRANSPORT=srt`, and the next commit removes them. Each link was a socket pair to the
driver, so TLS, queues and messages were shared. One thread moved bytes between the pairs and libsrt. Three things had to be added:

- In live mode only the receiver asks for repairs, so a burst's last packet stays lost until another follows. We sent one-byte fillers.
- libsrt acknowledges every 10 ms. The thread polled every millisecond so as not to wait for that.
- Its acknowledgements stop at a hole, which the scheduler would take for a queue. We counted as in flight only the last round trip's packets.

## On lossy paths

Real packets crossed network namespaces, on a busy 32-core machine with Linux 7.3. The two transports ran at the same moment, from one binary.
Each cell is timely frames withheld in one run, **TCP / SRT**. "Dark" means that a node is cut off for 6 to 8 s. The scheduler was changing, so
there are three rounds: just before 88c9942, at 44229b3, and at 15edb97. A blank was not run.

| Case | Frames | First | Second | Third |
| --- | --- | --- | --- | --- |
| 4 cameras at 20 ms and 1% | 9,600 | 0 / 0 | 0 / 0 | |
| An operator on a metro path | 19,200 | 0 / 0 | 0 / 0 | |
| 4 cameras at 100 ms and 5%, dark | 9,600 | 0 / 0 | 0 / 0 | |
| The same at 10% | 9,600 | 0 / 0 | 0 / 0 | |
| A failover on a lossy path | 30,000 | 0 / 0 | 0 / 0 | |
| A delay of 250 ms, 2% at every node, dark | 14,400 | 0 / 0 | 0 / 0 | |
| Short outages | 24,480 | 0 / 0 | 0 / 0 | |
| 384 Mbps through a gigabit port with 1 ms of buffer, dark | 58,800 | 571 / 3,023 | 54 / 0 | 0 / 0 |
| Cameras and an operator at 80 ms and 2%, dark | 46,080 | 1,226 / **0** | 218 / **0** | 21 / **0** |
| An operator's 64 Mbps at 100 ms and 5%, dark | 19,200 | 567 / **0** | 390 / 299; 561 / **0** | 0 / 0 |
| The same at 10% | 19,200 | 1,121 / **24** | 826 / **0**; 840 / **0** | 241 / **0** |
| The same at 5%, on a link of 104 Mbps | 19,200 | **748** / 8,167 | **2,389** / 9,272 | **2,797** / 8,379 |
| 32 Mbps of cameras on an uplink of 50 | 9,600 | **0** / 4,599 | **0** / 4,604 | **0** / 4,425 |
| 16 cameras on a link with room for 11: cameras unbroken | | **10** / 4 | 0 / 0 | **10** / 0 |

Where nothing was withheld the freeze was under 12 ms, but for one pair of 16 and 32 ms. In the first round's last case, TCP also left no camera
unbroken at a second, local output. The load average was 33 to 96. We set aside 18 pairs that ran at 125 to 151, when the runs were short of CPU:
both transports failed in 14 of them, SRT alone in three, and neither in one.

Datagrams win on a far, lossy path with room to spare, since they have no slow start and no pause to measure the path. With cameras 100 ms
away, 0.1% loss and a delay of 300 ms, TCP lost 210 frames, starting with the very first, and SRT none. `docs/networks.md` has the delay that each needs.

They lose wherever a link fills, because live mode has no congestion control at all. On the 50 Mbps uplink, 89 to 95% of the packets sent were
resends, and two links each offered 300 to 600 Mbps. The scheduler cannot stop that, since the resends happen below it. Our wrong guess was that
dropping by deadline above the link would be control enough.

`srt-live-transmit` alone, with 800 ms of latency at 100 ms and 10% loss, damaged 0, 0 and 1 of 4,800 frames.

## What we tried for libsrt

One run each, with an earlier scheduler.

| Setting | Result |
| --- | --- |
| Resend at every request (kept), or once a round trip | No clear difference at 100 ms and 10%: 0 and 71 withheld, against 163 and 0. Neither saves the uplink. |
| Its file congestion control | It takes loss for congestion: every far frame was lost even at 20 ms and 1%. The uplink still lost 2,536. |
| Pace at 300 Mbps, not 1,000 | The gigabit port's case lost 9,759, against 0. No camera unbroken on the narrow link. |
| Pace at twice the measured input, and at least 100 Mbps | No camera unbroken on the narrow link. |
| Show the scheduler everything unacknowledged | The same, and the uplink lost 4,651. |

## CPU

A fifth of Kestrel on loopback, with TLS: 48 cameras and 192 streams out. Two runs each, in cores.

| | Nodes | Agents | Outputs | Withheld of 129,600 |
| --- | --- | --- | --- | --- |
| TCP | 0.38, 0.51 | 0.33, 0.44 | 0.25, 0.33 | 0, 0 |
| SRT | 2.81, 3.72 | 1.90, 2.54 | 2.30, 3.26 | 3,295, 195 |

libsrt sends packets of 1,456 bytes one at a time, where TCP hands the kernel whole frames. Our socket pair adds a copy, which we did not measure
apart. We did not run the whole of Kestrel, since a fifth already lost frames.

## Choice

TCP. Datagrams need seven times the CPU, and turn a full link into a dead one. Curing that means writing congestion control, and a far site's
link is the one most likely to fill. What TCP gives up is the far, lossy path at a short delay or at 10% loss. If that comes to matter, look at
datagrams for those links alone, with a rate that the user states.
