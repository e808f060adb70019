# One port for many readers

**Problem.** Switchers want SRT. A libsrt listener sends from one thread, which saturates at about 0.4 Gbps, and 96 readers of 8 Mbps are twice that.
SRT has no redirect, so several ports would have to be dealt out by hand.

**Lanes.** libsrt can be given a UDP socket that is already bound. The router binds up to 16 to one port with `SO_REUSEPORT`, and the kernel keeps each caller on one of them.
The first is bound without that option, so a second router on the port still fails. Each lane has a thread that feeds it, so the library's thread only muxes, once for each name.

We hoped that the number of lanes, or pacing, would decide the cost. Cores for each Gbps, with 96 encrypted readers on loopback, 5 s each, on 32 cores that other work kept full:

| Change | Load average | Cores |
| --- | --- | --- |
| 16, 8 and 4 lanes | 85 | 2.6, 2.9, 3.1 |
| The same, with libsrt's pacing off | 85 | 2.6, 2.8, 3.4 |
| 16, 32, 64 and 128 lanes, one feeder, no pacing | 52 | 2.2, 2.2, 2.3, 2.6 |
| 16 lanes, one feeder and 16 | 55 | 2.2, 2.1 |
| Nice -5; that with `SCHED_BATCH` | 52 | 2.4; 2.2 |

Nothing beat 16 plain lanes by more than the noise. A profile says why: three quarters is the kernel, since libsrt makes one `sendmsg` for each packet. A third of the whole is
loopback's delivery and the waking of the reader, which a real network would not charge to the sender. AES is 4%. Sending a frame's packets in one call would be the real gain, and needs a change in libsrt.

**The floor.** Bare UDP to 96 sleeping readers takes 0.63 cores a Gbps with a call for each packet, and 0.22 with one for each frame (`UDP_SEGMENT`). A bare libsrt sender beside it took 1.6 to 1.8.
Feeding one reader at a time, so that its packets leave together, gained nothing. An SRT sender of our own should cost about a quarter of today's, but it would put a handshake and key exchange of our making on an open port.

**Keys.** A stock reader has only a stream id and a passphrase.

| Option | Why not |
| --- | --- |
| One passphrase for the port | Everybody gets every camera, and nobody can be revoked. |
| Give the router each reader's key file | Every new reader means copying a secret, and only nodes hear of revocations. |
| The grant in the stream id, and a passphrase derived from the key's secret | Chosen. A widened grant has another passphrase. The price is a node's key on the router's machine, as for a TCP gateway. |

`route` does not go over SRT, whose encryption does not authenticate. It uses our own TLS link, on the same port number.

**No cached GOP.** A new reader could have a picture at once from the last keyframe. But players start their clock at the first picture, so each would lag by its own part of a GOP.

**A wrong guess.** In one run of the load test every reader lost the same 179 frames, and we suspected its four stalled readers. Three more such runs lost nothing. The script now prints the router's own gaps, and when the like came
again, with no stalled reader, the made-up encoder had stamped late. `ingest` was [too quick to doubt such stamps](pacing-stock-stamps.md#a-period-that-stuck).
Even with that mended, one run lost 4,088 frames: the made-up camera is an ffmpeg filter, and 96 readers starved it. It now runs in real time, as the other made-up cameras do.

## Figures

`scripts/measure-router load` and `routes`, with stock ffmpeg on loopback, while a node loses power. All 32 virtual cores were busy with other work.

| | Measured | Goal |
| --- | --- | --- |
| 96 readers of 24 cameras at 8 Mbps, encrypted | 1.6 to 2.3 cores for each Gbps, and 160 to 180 MB. No loss. | 2 cores; no loss |
| From starting `route` to the cut, worst of 200 | A GOP and 38 ms. At ffmpeg's output, which is 75 ms behind the router, a GOP and 113 ms. In a run in which the machine stalled, 111 and 374. | A GOP and 100 ms |
| Decoded pictures through the power loss | None missing or out of turn; the longest wait for one was 41 ms | No freeze |

A reader that falls behind holds 20 MB at most. When a route's keyframe lies among the old camera's B-frames, its first few pictures share the old camera's last frame period.
A reader that plays at a steady rate skips them, and misses no exposure.
