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

## A period that stuck

Real-time tests lost a GOP or two now and then, and we blamed the machine. But the stamps of 16 encoders on four crowded cores, replayed offline, were all recoverable: a fifth were on time.
The period was read every 16 frames from a median, which late stamps put out by more than the 1 in 850 that changes it. It could come back only from 1 in 200. So the smoother restarted, and then the stamps
"kept no rate" for seconds, by the wrong period. Now the earliest stamps are asked first, and a period that they keep is kept.

| Frames doubted after the first 2 s | With 6 spinning processes | With 12 |
| --- | --- | --- |
| Before | 5,231 of 78,177 | 32,470 of 128,908 |
| The earliest stamps decide the period | 0 | 3,840 |
| And a camera that starts on a busy machine is steady once a sixth of its stamps are within 0.5 ms of the earliest | 0 | 0 |

The worst live frame went from 2.9 to 0.8 ms off.

## Pictures that swapped places

Once, two neighbouring pictures of a multiview's tile came in the wrong order. After a stall ffmpeg reads several frames within one tick of 90 kHz, and its muxer moves equal stamps apart in *decode* order.
Ranked by PTS, B-frames then took each other's instants, and were reported as aligned. Stamps within 1 ms of each other are now put in the order of the pictures' own counts.
Stopping eight encoders 28 times each, 11 frames were 17 ms off before, and none was 1 ms off after.

## A mux delay

ffmpeg's mux delay moves every PTS ahead by twice its length. That shows as frames from the future only if the encoder buffers less; otherwise
the camera looks healthy. But the PCR then trails the DTS. We first looked for the default, 0.7 s, and `-muxdelay 0.1` went live 200 ms wrong.
Now any lead is refused. That includes a harmless one with `-mpegts_copyts 1`, which the stream cannot tell from the other.

## A frame grid means a frame counter

Several wrong defaults give plausible, steady stamps that count frames. No camera exposes exactly by the time of day, so stamps
are refused until four in a row have left the grid by more than a tick. One was not enough: under load, rounding put several
frames on one point, ffmpeg moved them apart by a tick each, and the camera passed for anchored. A test over the last 30 frames was our first idea, but a driver's
precise stamps at 20 ppm would stay on the grid for that long. GStreamer's pipeline clock is exempt, because its live test source
does expose by it.

That grid came from `--fps`. A 59.94 camera with ffmpeg's RTP defaults left the default grid of 60 at once, and went live up to 135 ms wrong.
Leaving one grid is no evidence. So the rate is now measured, and the proof must hold at any rate: intervals that differ by more than their own
rounding, six times with no burst between; or a rate within a crystal's error of a standard one, that is neither it nor any two-place decimal.
The second lets a driver's precise stamps through.

Stamps with no steady rate cannot be smoothed, and so are not believed. An overloaded encoder's look just the same. Judged by
intervals alone, so did a sound camera's on a saturated machine. One that has been steady now stays so while its earliest stamps keep the period.

## A declared delay

The first version tied the timeline to its quickest frame, and let that loosen by 500 ppm. Stamps that counted 60 while 59.94 came outran it, and
25 against 21 drifted by a second, all reported as aligned. Frames of the first half second had no time at all, and were recorded 2 s early.

It now fits the line under the last 10 s of arrivals, with a slope of up to 1,500 ppm. Frames wait until four have come within 3 ms of it over
0.4 s, and from then on until they or a later one arrive on it. Through stock ffmpeg over UDP, SRT at three latencies, RTSP and RTMP, the worst of
7,700 frames was 1.6 ms off. In busier runs SRT reached 3.9 ms, because it times its delivery by [one handshake](ordinary-streams.md#srts-one-handshake).

| Frames come steadily later | Right if the path slowed | Right if the camera dropped a frame that its stamps hide |
| --- | --- | --- |
| Keep the line | yes | no |
| Move the line at once | no | yes |
| A gap for up to 10 s, then move it (chosen) | if it passes in that time | yes |

Telling them apart by whether the step is a whole number of periods fails too often: 200 ms is six frames at 30 fps. A backlog that is visibly
draining keeps the line, or every stall would be a gap.

With B-frames, arrival minus PTS depends on each frame's type, so a window's least value moves with the content. Pairing the Nth arrival with the
Nth capture gives a constant. The deepest reordering seen is then subtracted, to keep the meaning of the declared figure.

### Pictures that wait for sound

ffmpeg's muxer holds each picture until every track of sound has passed it. With AC-3 at 30 fps that is a sawtooth of 32 ms, every 0.8 s. With six tracks and `-re`, the quickest frame of each tooth varied by 9 ms.
The line then took up to 7 s to prove, swung with its window, and was dropped whenever a quicker frame came or a tooth outlasted the hold. Twenty simulated minutes, with four rates of sound and 10 ms of polling:

| | Times off air | Worst error | Least live share of 78 real starts of 10 s |
| --- | --- | --- | --- |
| Before | 111 | 17.6 ms | 23% |
| All of the changes below | 0 | 11.4 ms | 85% |

Added in turn, over a like run that began with 116 times off air:

- A window that grows with the usual lateness: 60.
- A frame that is early by less than half the tolerance moves the line, and does not drop it: 14.
- A tolerance at the third quartile, but under a period so that a hidden drop still shows: 1. Adding the usual 2 ms to it let stamps at a wrong rate go 7.5 ms off.
- The line goes as far below the quickest frame as the fourth is above it, so a spread of 6 ms can be accepted. That raised the least live share from 40% to 85%.
  It needs a longer first look, or half a tooth passes for the whole, 17 ms off.

Shrinking the slope toward none gained 1 ms more, but would cost stamps that count 60 for 59.94. The errors that are left come early, before a truly quick frame has: 2 to 5 ms with one track of sound, and 6 to 9 if the sender polls too.

What cannot be known is a quicker frame that has not come yet. ffmpeg's `rtp_mpegts` sends most frames 30 or 60 ms after its quickest. `ingest` can
only warn when one shows up.

## What each ffmpeg option is for

| ffmpeg | Why |
| --- | --- |
| `-f rawvideo -pix_fmt yuv420p -s 1920x1080 -framerate 90000 -use_wallclock_as_timestamps 1 -thread_queue_size 512` | Stamps raw frames from a pipe. |
| `-f v4l2 -timestamps abs` | Stamps a V4L2 device's (not tried). |
| `-copyts -fps_mode passthrough -enc_time_base 1:90000` | Keeps each stamp, unrounded. |
| `-x264-params fps=60:force-cfr=1` | Rate control otherwise takes its rate from the time base. |
| `-mpegts_copyts 1 -muxdelay 0` | The muxer otherwise adds 1.4 s. |
| `-omit_video_pes_length 0 -flush_packets 1` | Saves a frame of delay. |
| `-start_time_realtime 1` | Makes RTP's sender reports agree with the stamps. |

GStreamer sends RTP through `rtpbin rtcp-sync-send-time=false ntp-time-source=clock-time`.

## What a disturbance costs

| Event | What it costs |
| --- | --- |
| The encoder or agent restarts, even with new PIDs or another codec | A new run starts at the next keyframe. |
| A packet from the encoder is lost | The frames up to the next keyframe. They are not saved. |
| The timestamp wraps, or a frame is stamped late | Nothing |
| The camera drops a frame | The next is held for 12 frames, to tell this from a late stamp. |
| The time of day steps | 0.1 s of frames are unsynced. After a step **back**, ffmpeg freezes its stamps for as long, so restart it. |

With a declared delay, frames that come sooner than ever before get a warning. If they come steadily later, they are unsynced for up to 10 s and then placed by the old figure.
Stamps that count frames are refused if they count at another rate than frames come, and a frame dropped during a stall is noticed a second after it.

## Accuracy

Recovered capture time against the true exposure, from `ctest --test-dir build -V -R media.test_inputs`, with ffmpeg 5.1 and GStreamer 1.22 on a busy
32-core virtual machine. The camera was a process that drew numbered pictures. **No real camera or hardware encoder has been tried.**

| Input | Median error | Tail |
| --- | --- | --- |
| ffmpeg or GStreamer, with look-ahead and B-frames | 0.14 to 0.18 ms | 0.21 ms at p99 |
| A declared delay over UDP, RTSP or RTMP | 0.1 to 0.6 ms | 2.0 ms at worst |
| The same over SRT, at 40 to 500 ms of latency | 0.1 to 2.7 ms | 3.9 ms at worst |
