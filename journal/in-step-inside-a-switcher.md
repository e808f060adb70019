# Keeping cameras in step inside OBS and GStreamer

## Problem

Eight cameras that left `serve` with equal stamps were up to 3, 16, 21 and 24 frames apart as OBS's Media Sources, in four runs. Each buffered source starts a clock of its own at its first frame.
The manual's way round that was to encode a mosaic, which costs a generation and waits for its slowest camera.

## Who picks the picture

| Option | Verdict |
| --- | --- |
| Buffered sources with equal stamps | That is the control. |
| Each decoder's thread pushes to an unbuffered source | Dropped on paper: two pushes can straddle a tick. |
| One choice at each tick, for all sources (kept) | OBS runs tick callbacks before any source takes a frame. In GStreamer, the first source to reach a tick chooses for the rest, and all stamp on the compositor's own grid. |

The choice is `switcher/lockstep`, which has no thread, decoder or clock. Pictures are kept by their instants, and only groups are put on the switcher's clock.
A B-frame's reference arrives with an earlier group, so its own converted time would differ by microseconds from its exposure's others, and a tick could fall between them.

Each rule was taken out in turn, in virtual time.

| Without | What happens |
| --- | --- |
| Waiting until the whole group is decoded | Cameras differ whenever one decoder is slower than the allowance. |
| The sidestep of 2 ms from a due time | With 100 ppm and 0.2 ms of jitter, 500 s have 122 dropped groups in place of 3. |
| An allowance that follows decoding | Cameras stay together, but one with B-frames makes all of them stutter. |
| Ten seconds' probation after a second stall | A decoder that keeps stalling holds up the rest each time. |
| Resampling | Sound drifts until it must be cut. OBS ignores steps of under 70 ms in its stamps, so they cannot do the job. |

The allowance moves by 1 ms in 300, so that sound can follow it. For the same reason the plugins offer no automatic delay, which moves by 2%.

## Decoding without the reordering delay

libavcodec keeps a picture until as many later frames have come as the stream may reorder. With frames handed over just in time, one camera with three B-frames would add two frames to every camera, and the last pictures before a still would never appear.
Nor could the logic tell a picture that is being decoded from one that is waiting for a dead camera's next frame.
So the decoder takes each picture from its own allocation callback, and it is whole when the packet has been decoded. That rules out a thread for each frame, which would hold a frame each in any case. A camera without slices therefore has one core.

## Smaller choices

- The delay, the settings and the key hold for all of OBS's sources, and are copied into each when one changes. Sources that shared an output only if these matched would be misaligned by a slip of the hand. In GStreamer a difference is an error.
  The first version copied them only when a source was saved or its window opened. OBS keeps its own copy for Cancel, which could then have put the old delay back for every camera.
- The reason is drawn with cairo into a picture of the camera's own size and format. OBS's text source would not serve GStreamer, and would move the scene's layout.
- A GStreamer source never pauses, and sends its slate or silence, since mixers and muxers wait for every pad.
- The sink anchors after the encoder, with the timestamp from before it. It remembers the base time of before a pause, for the frames that were in the encoder.

## Figures

`scripts/measure-switchers`, on four cores of a busy 32-core virtual machine, which also ran the cluster and drew OBS's 16 tiles in software. The cameras play encoded loops with exact anchors, so that only the switcher is judged.
They run 100 ppm fast, their two machines are at +80 and -40 ppm, and the conductor is stopped half way.

| Ten minutes | First run | Second, at a load average over 100 | Third, with both cures for sound below |
| --- | --- | --- | --- |
| OBS: frames with equal numbers | All 36,056 | All 36,057 | All 36,054 |
| From the delay's end to the mix, with decoding: median, p99, most | 21.7, 31.2, 54.6 ms | 24.5, 36.0, 65.1 ms | 19.4, 30.3, 77.0 ms |
| Of those, over two frames | 99 | 1,926 | 153 |
| Repeats; ticks that OBS had no time to draw | 104; not counted | 302; 297 | 155; 152 |
| Sound from its picture | -8.4 to 8.3 ms | -8.5 to **29.6** ms | -8.7 to 9.0 ms |
| GStreamer: frames with equal numbers | All 36,070 | All 36,070 | All 36,067 |
| From the delay's end to the mix | 20.8, 30.3, 37.5 ms | 20.9, 34.5, 39.9 ms | 22.6, 30.6, 80.9 ms |
| Of those, over two frames | 5 | 788 | 8 |
| Repeats; groups dropped, of which drift needs 3 or 4 | 5; 8 | 9; 12 | 9; 13 |
| Sound from its picture | -8.3 to 8.6 ms | -8.6 to 9.9 ms | -9.4 to 8.3 ms |
| Media Source: frames with equal numbers; frames apart | 0; 14 to 16 | 1,645; 0 to 3 | 0; 18 to 21 |

The second run missed two goals: its sound, and two frames at p99. The script cannot tell decoding from the rest, so it counts both against the plugins.

Two later runs, with the lane, both missed a goal.

| Ten minutes | Beside other clusters on the same cores | With none |
| --- | --- | --- |
| OBS: frames with equal numbers | **35,966** of 36,055 | All 36,055 |
| To the mix at p99; over two frames | **54.7** ms; 3,431 | **35.3** ms; 656 |
| GStreamer: frames with equal numbers | **35,938** of 36,073 | All 36,066 |
| To the mix at p99; over two frames | **52.4** ms; 3,667 | 31.0 ms; none |
| Sound from its picture, in either | Within 11.1 ms | Within 9.1 ms |

In the first, every output stalled for about a second, two minutes after the power loss. That was not traced. In the second, 654 of OBS's 656 slow frames fell in one half minute, in which a sleeping process on each core also woke over 16 ms late.

## Wrong guesses

- OBS crashed on exit once in about 80 runs, and hung twice, and the plugin's threads were suspected. A backtrace of a hang showed OBS 29 closing its window inside its handler for SIGINT, which had interrupted a write to X. With Ctrl+Q, 90 of 90 exits were clean. The crash itself was never caught.
- The first recipe declared two `videotestsrc` genlocked. Status said that they were not, and it was right: they start 5 ms apart.
- Sound that is stamped on OBS's own clock was taken to be safe. After all nodes had restarted, it played 17 ms early for good: OBS retimes the first block after a break of 2 s to its arrival. Two silent samples now take that place.
  It was found with ffmpeg and `ingest` as the cameras. That run also kept 598 of 598 frames equal after the restart, and 599 of 599 after OBS was paused for 2 s.
- That was not the whole of it. In the second long run, OBS's sound slipped by 21 ms and stayed there. When its mixer runs out of a source's sound, it plays the rest one of its own blocks later. Four pauses of 80 ms made that 71 ms.
  The same two samples now follow any block that came late.
