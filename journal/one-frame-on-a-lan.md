# One frame's delay on a LAN

## Problem

A switcher wants its pictures one frame after the encoder, and the router should add at most a frame to what plain SRT takes. We looked for waits that a frame does not need. All figures are single runs on four cores of a busy machine.

## From the encoder to an application

Outputs with a short delay [already turn off every batch](when-input-may-not-gather.md) on their frames' way. What is left is 1 ms in which a store gathers notices, and 8 ms of grace before the other holder is asked.
A drill of 32 cameras and 6 outputs had a delay of 17 ms beyond its encoders, with keys and a power loss.

| Network | Frames that arrived |
| --- | --- |
| TCP on loopback | All 115,200 |
| The first lane on loopback, beside another show | 99.5%. The holes that we looked at began with the show's first keyframes. |
| TCP through the packet switch | 47%. We blame the switch, which needs about a core for each gigabit. |

So the grace was left alone, until [a show of 240 cameras](failover-at-one-frame.md) was tried at that delay.

## Through `ingest` and the router

`scripts/measure-delay` times numbered pictures until stock ffmpeg has decoded them, at 60 fps, with 20 ms of SRT latency. Cells are medians in milliseconds, at the lowest `--delay-ms` tried that lost nothing.

| Way | No sound | With sound |
| --- | --- | --- |
| Plain SRT | 45 | 94, and 106 at p99 |
| UDP to `ingest` | 80 | 149 |
| The same with `--no-hold` | 59 | 123 |
| SRT to `ingest` too, with `--no-hold` | 89 to 103 | |

With `--no-hold`, the router is 14 ms behind plain SRT. With sound it is 29 ms behind the median, and 17 behind the p99. The encoder's muxer holds pictures for their sound by varying amounts, and a steady delay must cover the longest.

The hold is a whole frame, and the only large wait that is ours. We kept it as the default: only the next picture's start proves that one has ended, and [a picture that is cut](bugs/split-pictures-were-lost-or-cut.md) is a wrong answer.

`ingest` lets SRT's messages [gather](ordinary-streams.md) for up to 40 ms, so we made it wait for input instead. That gained nothing, and was dropped. A trace of one run showed that it was polling each millisecond anyway, since it had found libsrt's times late.
We expected it to show on idle cores, and tried again on six, looking each millisecond at any latency under 40 ms. One run each way was the same: at `--delay-ms 120`, a median of 87.6 ms and 104 at p99, against 43 for plain SRT. So that was dropped too.
Nothing was lost at that delay, though some pictures came 17 ms after their time. The router now passes those on as [late references](late-references.md).

A decoder that obeys the stream's clock waits a further 50 ms, which ffmpeg does not. Only B-frames need that lead, so it could shrink with the delay. That was not built.
