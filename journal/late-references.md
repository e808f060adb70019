# Late references

## Problem

Kestrel at 17 ms after its encoders, on an idle machine, had 754 frames that missed their groups. Another 16,692 came in time, and only lacked one of those. Each miss froze a picture for up to a second.
At so short a delay some frame always misses, so no work on speed could cure that.

## Options

| Option | Result |
| --- | --- |
| Ask the encoder for a keyframe | Not built. Stock encoders take no such request, and one output's miss would cost every other a burst. |
| Feed the decoder the later frames without the missing one | Not built. The pictures are damaged. |
| Name the frame in a gap and give it too, as `unaligned` does | Not built. A program could no longer count on a gap to mean that a frame never comes. |
| Give it in a list of its own, with no gap (chosen) | The same show on 20 shared cores: 373 late references, no gap, and a freeze of 18.5 ms in place of 1,017. Both holders sent in that run too. |

By itself, in `a-miss-costs-one-picture.toml`, the output that takes none lacks a camera for 1.9 s. The others get every frame that left its encoder in time.

## Decisions inside it

- **It may be 200 ms late, not 1.5 s.** After a longer stall, the backlog would hold up other cameras on the link and in the decoder, and a keyframe is about as near. The figure was not tuned. At the default delay it is 50 ms, half of what the age limit leaves, since a gateway's client that gets a group too late starts again and loses every camera.
- **A store sends a late frame only on a link with no queue.** A queue goes by deadline, so late frames would go first and make timely ones late. The credit says how far back is of use. We did not lower the credit's `since` instead, because stores judge urgency and batching by it.
- **A hole is kept open** while its first frame is within reach and no keyframe has fallen due. To pass it could give no picture anyway.
- **An encoder that is always a little too slow** gets late references and no picture. We first meant to give it gaps, by the rule that tells a slow encoder from a stall. But then the checker could not demand the first timely frame after a slow stretch, so the simpler rule won.
- **Sound and intra-only pictures get gaps.** Nothing says that a stream is such, so eight keyframes in a row do. Two would be wrong for a first GOP of one frame, or a scene cut.
- **The C interface has a call, not an option.** The options' struct ends in padding that earlier programs need not have cleared.
- **In a switcher, the other cameras do not wait** while one decodes what it missed. Otherwise the allowance for decoding would grow by the frame's lateness, for all of them.
- **A transport stream cannot mark a frame**, so the router and `serve` take only those within their readers' lead of 50 ms. Such a frame plays at its own time.

## In OBS and GStreamer

One frame in 100 left its encoder 30 ms after it was due, in GOPs of 1 s (`test_late_references.py`, runs of 6 s on six cores of a shared machine).
No picture was damaged or shown beside another exposure, and the router's reader lost none. Cells say how often two pictures in a row were missed, which is the least possible, and how often three.

| Delay | OBS | GStreamer |
| --- | --- | --- |
| 100 ms, one run | 3; 0 | 3; 0 |
| 300 ms, two runs | 3; 3 | 1; 7 |

The third picture has only 3.3 ms to spare. At 300 ms each process on its way [lets input gather](when-input-may-not-gather.md), which we take to be the cause.

## Checking

The checker counts a late reference as a frame that was not released, so it is no way to hide a withheld one. It also demands more: the rest of the GOP is now timely.
120 drawn shows with every live output taking them, delays down to 30 ms and hiccups of up to 1.4 s broke no promise.
