# Reading ordinary streams

## Problem

`ingest` was fitted to one ffmpeg command. It took each PES packet for a frame, and had its own RTP so that no frame waited for the next.
Of 46 situations that users of other media servers have reported, 25 failed, many of them silently: frames that cross packets, fields,
reordered RTP, a new PID after a restart.

## Options

Nineteen of the failing streams were played through three prototypes.

| | Right | Percent of a core | Why not |
| --- | --- | --- | --- |
| libavformat, with its own parsing | 14 | 1.2 to 1.8 | Gives a frame the next one's sender-report time. Hides the PCR. |
| GStreamer | 14 | 2.6 to 4.1 | Rewrites start codes, and rebases stamps. |
| libavformat without parsing, on our socket; then libavcodec's parser (chosen) | 16 | 1.6 to 1.7 | |

The other three needed fields paired and parameter sets kept one by one, which no option does.

So there are three layers, each a folder of `src/media`. A transport gives *pieces*. Framing makes frames of them. Timing judges their
stamps ([journal](pacing-stock-stamps.md)). The parser says only where a picture ends; we keep the bytes and decide which stamp is whose.

## The hold

Only the start of the next picture proves that one has ended. With 8 Mbps at 60 fps (`scripts/measure-ingest`), in ms:

| | Before | Now | With `--no-hold` |
| --- | --- | --- | --- |
| MPEG-TS | 0.2 | 17.0 | 0.3 |
| MPEG-TS without PES lengths | 16.8 | 33.7 | 16.9 |
| RTP | 0.1 | 16.9 | 0.3 |

One frame of a budget of 1.3 s is cheap beside a damaged picture, so holding is the default. After a loss or at the end, there is no next
picture. The last one is then kept only if its sender has never paused anywhere but between pictures.

## What stayed ours

- **The order of RTP packets.** libavformat passes on a doubled packet, and tells of a loss only in its log. RTSP must use its sockets, so
  there we do read its log, for that and for a wrong RTMP key. Tests pin both messages.
- **A pass over each TS packet**, for the PCR, for arrival times, and for losses. The demuxer marks the packet *before* a loss as damaged
  even if it was whole, and glues the rest of the next one to it. FFmpeg 5 does not notice a PID that changes its codec.
- **Sound's frames.** Every header states its frame's length. The parsers wait for the next header, and ffmpeg by default sends sound in
  packets 0.35 s apart, so each packet's last frame would have been that much later.

## What the property test found

It cuts valid streams anywhere, wraps them three ways, and reorders, doubles or loses packets. Each of these passed the sample streams:

- Frames that share a packet are timed by their order counts. The step between counts was learnt as their common divisor, which is
  wrong until a deepest B-frame has been seen. It now starts at the codec's usual step, and stamped neighbours correct it.
- HEVC that starts with a delimiter was unpacked as H.264 until its first parameter set.
- "The last picture ended with its packet" was taken for a habit. It can be chance.
- A doubled datagram was kept if its counter fitted, which it does when 16 packets have come between.

## Sound that starts late

A fragmented MP4 lists its tracks once, at its start.

| Option | Verdict |
| --- | --- |
| A new file when sound starts | What we had. Editors get two files for one take. |
| Wait longer before the first fragment | Only moves the limit. |
| Rewrite the header in place | A power loss in mid-write loses the whole recording. |
| Keep 8 KB of `free` boxes in the header (chosen) | The track is written under the box's own header, synced, and then shown by replacing those 8 bytes. |

A clip is an ordinary file, so its samples wait in memory, up to 256 MB, until its tracks are known.

## Wrong guesses

- A clip with intra refresh needs the keyframe before last. That alone changed nothing: ffmpeg starts at the last keyframe before the
  edit, whatever is in the file. The later one must also lose its mark.
- Starting every clip 4 s early would have been simpler than a second pass. But gaps from before its start would then be charged to it.
- Dropping sound that *arrives* before the first keyframe is not enough, since pictures are sent in decode order and ahead of their
  time. A reader times a program by its least PTS, so sound that is *stamped* earlier must go too. Over 20 starts, cameras with and
  without sound are then 4 to 11 ms apart at worst, by how busy the machine is.
- FFmpeg 5's parser gives H.264's rate in fields unless a decoder has been opened, so 60 fps was stated as 120 and disbelieved.

## What RTMP and SRT cost

The goal is 2% of a core for 8 Mbps. On a busy machine, side by side, UDP took 1.6%, RTMP 4.8% and SRT 4.5%.

RTMP made 20,000 reads in 2 s. libavformat's listener announces chunks of 128 bytes, ffmpeg adopts that size, and each chunk is then read with two polls and two reads. No option changes
it, and no buffer can be put under that protocol. So once the handshake is over we write one Set Chunk Size on its socket, and RTMP takes 1.9%. A listener of our own would also help senders that
keep to 128 bytes, but would have to be proved against encoders that we do not have. GStreamer's two RTMP sinks still delivered 600 of 600 frames.

SRT cannot reach the goal with libsrt: its receiving and timing threads alone take 1.5 to 2.1%, in some 400 wakings a second. Our thread's cost is wakings too. libsrt says when each message fell due,
so it can be read later. Side by side, with UDP at 1.5%:

| Messages gather for | Our thread | All |
| --- | --- | --- |
| No time | 2.2% | 3.9% |
| 16, 33, 50 and 100 ms | 2.1, 1.3, 1.0 and 0.7% | 3.8, 3.0, 2.6 and 2.2% |
| 40 ms (chosen; less if the user's latency is), in a run where no time took 4.3% | 1.1% | 3.2% |

Sparing libsrt's exception at each empty read gained nothing more. Turning off timed delivery would save 0.5%, and lose the steady latency that a declared delay rests on. What is left needs an SRT of our own.

## SRT's one handshake

libsrt times every message by when it handled the handshake, and corrects that only after a thousand acknowledgements. So a handshake that waited 5 ms for a core put a declared delay 5 ms out, for over 10 s.

| Option | Result |
| --- | --- |
| Short time slices for libsrt's threads | No gain: the worst of 60 connections was 4.0 ms off, against 3.9 |
| Measure the error once, and subtract it | Not built. It is subtracted twice once libsrt corrects it, and nothing says when that is. |
| The kernel's stamp of the socket's last datagram | Not built. That is mostly an acknowledgement's, up to 10 ms later. |
| Look at the buffer each millisecond, until most messages come when libsrt says (chosen) | Of 40 connections at a load of 110, 3 had a frame 4 ms off or more, against 10. The worst was 6.5 ms, against 10.3. |

## Delays in full

Only the next frame's start proves that one has ended, so `ingest` holds each for a frame period, except over RTMP. MPEG-TS without PES lengths waits one more, and
B-frames up to two. `--no-hold` cuts the first to 0.3 ms once an encoder has begun a new packet for each of 60 frames. If it ever stops doing so, one picture is damaged.
The frame rate is measured in up to a second, and RTP packets may be 0.1 s out of order.
