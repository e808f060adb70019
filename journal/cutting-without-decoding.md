# Cutting without decoding

**Problem.** A destination must change camera within a GOP and 100 ms, in a stream that a stock decoder keeps playing. We decode nothing, so the cut is at
the new camera's keyframe. By then the old camera has often sent a P-frame that is shown *after* that keyframe.

| Option | Result |
| --- | --- |
| Drop the old camera's last bundle | A hole of up to three frames, and it needs to know of the keyframe before its group. |
| Hold every bundle back while a route waits | Adds up to 50 ms of jitter to a stream that has 50 ms in hand. |
| Wait for a keyframe that falls between bundles | May never come: two cameras with one GOP keep their phase. |
| Start from the previous keyframe, squeezed | Instant, but every cut flashes up to a GOP of old pictures. |
| Finish the old bundle, and squeeze the new camera's first frames in behind it | Chosen at first. At a steady rate, every period shows its own exposure. Without B-frames nothing is squeezed. |

The last was built first, since it needed no new stamping code. But squeezed stamps are false: in 23 s of cuts, 35 of 1,541 pictures were up to 33 ms from their PTS at a direct reader.

**The first two options, together.** We had thought that nothing could know of a keyframe before its group. In fact the output has most frames in hand a second early, so the router now asks it.
A bundle that the keyframe falls in is dropped, and the others leave on time. Only if the new camera's frames come just in time is a bundle held until the groups show that it is safe. The same cuts now give 0 false stamps of 1,468.
- Comparing instants is not enough. A stamp is a tick of the camera's own rate, so of two free-running pictures the earlier can have the later stamp. The splicer compares ticks.
- A keyframe that falls in a bundle which has already left is passed over. To hold bundles from the moment of the route would save few of those, and would make every route jitter. So a cut can take one bundle longer than the figures below, which were not measured again.

**What failed with stock ffmpeg.**
- H.264 keyframes that are not IDRs. After another stream, an open GOP's pictures came out up to 12 frames out of order. With intra refresh, none came for 88 frames.
  Such routes are now refused. HEVC's open GOPs, which are x265's default, cut cleanly once the CRA is marked as a broken link.
- A route to a silent camera left the sound's PID empty, and readers that interleave wait for it. The destination now fills in silence from libavcodec. The first version filled only once
  sound was 40 ms overdue, and left a hole of 38 ms when real sound came back. It now also fills up to each real frame.

**Time.** The library starts a new camera 150 ms after it is added, which alone would miss the goal. Pulling every camera in advance costs the whole show's traffic. So the router asked for 25 ms:
if frames are late, the old camera simply plays on. Over 160 routes to cameras that were not being pulled, one first frame was late. At first, readers' cameras joined that quickly too. When 24 began
together, half of the runs had `slow_output` gaps, which blamed the router for nothing, so only routes hurry.

Of 100 routes, the slowest took a GOP and 53 ms by the new picture's place in the stream. ffmpeg shows *any* picture 125 ms after it leaves (40 for SRT, the rest in its parser and reordering),
so at its output the slowest took a GOP and 181 ms, and 16 were over 100. Taking a keyframe up to 100 ms old would hide that, but would squeeze stale pictures into cuts that are now clean. We left it.

**Where the rest went.** Starting `route` takes 15 to 25 ms, nearly all of it the process and OpenSSL; a router that reads its sockets at once saved 3. A start that had to be put off waited 50 ms, which made the slow tail. It now waits a tick,
so the join time can be 10 ms (at 1 ms, a first frame in 80 was late). And 50 of ffmpeg's 125 ms were our measuring: its raw encoder holds pictures back when it has threads.

| Beyond a GOP, of 200 routes | Third slowest in the stream | At ffmpeg | Over 100 ms at ffmpeg |
| --- | --- | --- | --- |
| 25 ms to join, measured without those threads | 48 ms | 143 ms | 14 |
| 10 ms, and a retry each tick, beside it | 34 ms | 139 ms | 9 |
| The same, when the machine did not stall | 25 ms | 111 ms | 4 |

The floor at ffmpeg is the command, the join, and the reader's own 75 ms: about 105.
