# Capture time from anchors

## Problem

A frame reaches the agent up to 2 s after it was captured, and each encoder buffers differently. From arrivals alone, a deeper
buffer and a later start look the same, so no filter can recover capture time. Encoders therefore send *anchors*: a PTS and the
machine's clock, read before encoding, once a second and good to 100 us. The agent must turn those into a time for each frame,
with an error that it can vouch for, since that error comes out of the group's window of ±4.15 ms.

## Which anchor

Simulated: 500 timelines of 60 s, drifting by up to 500 ppm. The worst error after the first 10 s:

| Rule | 20 ms of buffering | 2 s of buffering |
| --- | --- | --- |
| The first anchor only | 30 ms, and growing | the same |
| The latest anchor, at the nominal rate | 581 us | 1,100 us |
| The nearest anchor, along the slope of the last 8 s (chosen) | 124 us | 112 us |
| The error that this rule claims, at most | 221 us | 163 us |

The claim held for all 5.4 million frames. Deep buffering *helps* the chosen rule, because the frame then lies between two
anchors. We use the two ends of the baseline and no regression: the slope's error is then a hard bound, the anchors' errors
over their distance, plus 100 ppm for wander. What a regression could gain is at most the 100 us that one anchor is off.

An anchor that contradicts the last may be the wrong one, or the first right one. Both are widened by the disagreement until a
third sides with one, so the frames between are unsynced and not misplaced.

## When a frame's number is known

Frames are numbered in capture order, but come in decode order. DTS proves when no earlier frame can follow, but it trails:

| Frames waited after a bundle's last | DTS alone | DTS, or PTSs that leave no room at the camera's rate (chosen) |
| --- | --- | --- |
| 1 B-frame | 1 | 0 |
| 3 B-frames, in a pyramid | 2 (33 ms) | 0 |

The second rule trusts the declared rate. If that is too low, the frames concerned come out unsynced.

## Guesses err early

An unsynced frame still needs an instant, and instants never go back. The obvious guess, its arrival, is later than the capture
of everything still in the encoder, so one bad stamp would make up to 2 s of good frames unsynced. The guess is instead a period
after the last frame, less the clock's bound; with nothing to go by, 2.1 s before arrival. One stamp in the future is also put
where it arrived, or the bundle would wait 64 frames for it. The tests plant one at each place in a GOP, and it costs one frame.

We first ignored the stamps of frames that their encoder doubts. A recording then showed an encoder's last P-frame a period
early, because the B-frame before it never came. Such stamps now serve as the guess when they are plausible.

## Cost

205 ns a frame from message to log entry, with a stub for the clock and 16-byte payloads (2 million frames, AMD EPYC). Hashing
a real payload costs more than all the rest.
