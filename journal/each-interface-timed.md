# Each interface, timed as users call it

## The question

Most figures were of drills, whose clients are the testbed's. Is any finished feature much slower than the rest when a user calls it, on a show that it was not tuned to?

## Method

`scripts/measure-interfaces` starts three nodes with keys on loopback, and cameras of 720p60 with B-frames and GOPs of a second, whose keyframes come at different times. It then calls one interface at a time: the programs of `examples/`, the commands, stock ffmpeg and GStreamer, and Chromium.
The small show is 5 cameras of 3 Mbps, with everything on three cores. The large one is 90 cameras of 4 Mbps, on four. Those cores were reserved on a shared machine, and the build was 8c57bc14.

Each cell is the range of three runs. A call's time is the median of five in a row, or of three for `status`, `check` and the status page. A start is timed once in each run, and CPU over 4 s.
The API's times include about 8 ms in which the client checks the answer against the specification.

| Reading every camera | Starts, small | Large | Cores, small | Large |
| --- | --- | --- | --- | --- |
| `subscribe.c`, until it has a frame of each | 0.87 to 0.97 s | 1.22 to 1.27 s | 0.007 to 0.013 | 0.042 to 0.048 |
| `subscribe.py` | 0.92 to 0.97 s | 1.27 s | 0.020 | 0.092 to 0.100 |
| `plain_client.py` | 0.82 to 0.92 s | 1.27 s | 0.007 to 0.012 | 0.062 |
| Its gateway | | | 0.020 to 0.025 | 0.105 to 0.110 |
| `serve` into a file, until its first byte | 0.67 to 0.72 s | 0.57 to 0.62 s | 0.022 to 0.025 | 0.158 to 0.198 |
| `record`, until each has a file | 1.22 to 1.23 s | 1.28 to 1.32 s | 0.018 to 0.020 | 0.165 to 0.200 |

| Reading one camera | Starts, small | Large | Cores, small | Large |
| --- | --- | --- | --- | --- |
| `framealignsrc`, with decoding | 0.37 to 0.47 s | 0.37 to 0.47 s | 0.17 to 0.20 | 0.18 to 0.20 |
| ffmpeg at the router; the cores are the router's | 1.2 to 1.8 s | 1.0 to 1.6 s | 0.037 to 0.045 | 0.040 to 0.052 |

| Call | Small, ms | Large, ms | The slowest of all |
| --- | --- | --- | --- |
| `clip` of four cameras' last 10 s | 643 to 664 | 646 to 659 | 717 |
| `export` | 45 to 63 | 86 to 104 | 114 |
| `route`, just after a cut | 880 to 883 | 880 to 881 | 888 |
| `status` | 916 to 921 | 921 to 923 | 934 |
| `check` | 3,630 to 3,636 | 3,628 to 3,637 | 3,639 |
| `/metrics` | 1 | 1 | 4 |
| API: list the cameras | 11 to 14 | 11 to 17 | 23 |
| API: cue | 110 to 130 | 80 to 123 | 225 |
| API: step back | 105 to 125 | 36 to 71 | 152 |
| API: back to live, once | 78 to 131 | 58 to 134 | |
| API: mark, just after another | 247 to 250 | 249 to 255 | 397 |
| API: delete a mark | 461 to 502 | 495 to 502 | 678 |
| The status page, until it lists the nodes | 90 to 121 | 105 to 129 | 279 |
| The multiview, from loading, through typing the password, to a locked picture; once | 2,180 to 2,517 | 1,938 to 2,157 | |

Two more have scripts of their own, and ran once on reserved cores.

- `scripts/measure-ingest`, at 8 Mbps: 1.2% of a core by UDP or RTP, 1.0% by RTMP and 5.4% by SRT. It holds a frame for 17 ms, or 0.2 ms with `--no-hold`, and a period more if the stream has no PES lengths.
- `scripts/measure-switchers --seconds 20`, with no drift between the machines: OBS and GStreamer had eight cameras on one exposure in all of 1,253 and 1,256 frames, through a power loss. They mixed it 17 and 19 ms after the delay's end, and at most 20.

## What it shows

No time grows much with the show. Each is a wait that the design chose: for a keyframe, for a round of reports, or for the 200 ms that a node rests between two writes of its catalog.

**The worst gap is a new reader of the router.** It waits up to 1.8 s for its first picture, where the plugins take 0.4 s. They ask for the frames since the last keyframe and decode them at once. The router cannot, since a stock decoder would show those frames late, or keep their delay.
A destination avoids that wait, since its readers stay connected, so nothing was changed.

The Python library takes twice the CPU of the C one, and a plain client with its gateway four times. At 0.17 cores for 90 cameras, none of them limits a show.
