# Believing a stock encoder's stamps

## Problem

ffmpeg and GStreamer stamp a frame when their thread gets to run. On a quiet machine that is good to a fraction of a
millisecond. On a busy one it is not, and a stamp a few milliseconds late puts the frame in another group than its exposure's.

## Options

Measured side by side with `tests/media/test_inputs.py`: eight inputs, on 32 cores at a load average of about 80.

| | Median error | p99 | Worst |
| --- | --- | --- | --- |
| Use each stamp as it is | 0.17 to 0.37 ms | 5.4 to 8.3 ms | 13.1 ms |
| The sooner of its stamp and a period after the last frame (chosen) | 0.17 to 0.22 ms | 0.21 to 0.25 ms | 0.26 ms |

The rule works because a stamp can be late but never early. It needs frames in capture order, and it needs to know about
dropped frames. Both cost time:

- The agent settles a bundle as soon as its PTSs leave no room. `ingest` cannot, since a B-frame stamped half a period late makes
  an incomplete bundle look whole. It waits for DTS, up to two frames longer.
- A stamp one period late and a dropped frame are the same until later frames come. Rounding each stamp to the nearest frame
  would need no wait, but would turn a stamp 10 ms late into one 6.7 ms *early*, which the rule then believes. So a late frame is
  held until the stamps catch up, or have kept their distance for 12 frames. Frames caught between a burst and a drop are
  unsynced, because nothing says on which side they were captured.

## Wrong guesses

- The first version let the period be 1,400 ppm longer than declared, so that 59.94 declared as 60 would work. Over a run of late
  stamps that slack piles up: p99 reached 0.81 ms under load. It now measures the period, and allows 290 ppm over that.
- It also took any 12 late frames in a row for a new phase. A busy machine can do that, so a distance that is no whole number of
  periods now needs 36.

## Where libavformat stops

It reads and writes MPEG-TS and MP4, and carries SRT. Three things are ours:

- **RTP.** Its reader does not pass on the marker bit, so each frame would wait for the start of the next.
- **A glance at each TS packet.** ffmpeg's default mux delay moves every PTS 1.4 s ahead. That shows as frames from the future
  only if the encoder buffers less than that; with 1.7 s it looks like a healthy camera. But the PCR then trails the DTS by exactly
  0.7 s, and libavformat does not show the PCR.
- **A second SRT listener.** It closes its listener on the first call, and SRT takes 5 s to notice a dead peer. A killed and
  restarted ffmpeg gave up calling before that, and the camera never came back.

## A frame grid means a frame counter

Several wrong defaults give plausible, steady stamps that count frames. No camera exposes exactly by the time of day, so stamps
are refused until four in a row have left the grid by more than a tick. One was not enough: under load, rounding put several
frames on one point, ffmpeg moved them apart by a tick each, and the camera passed for anchored. A test over the last 30 frames was our first idea, but a driver's
precise stamps at 20 ppm would stay on the grid for that long. GStreamer's pipeline clock is exempt, because its live test source
does expose by it.
