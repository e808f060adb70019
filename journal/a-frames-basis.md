# A frame's basis, and its real error

## Problem

A frame was `aligned` or it was a guess. `ingest` said that every stamp was right to 0.3 ms, however wide its own doubt, and its only other word was Doubt, which threw the time away and gave a bound of 2.1 s.
So sound that only counts samples was called aligned while it drifted, since calling it `unsynced` would have taken it out of every stream.

## Where the encoder says it

| Option | Verdict |
| --- | --- |
| In the anchor, which has an error already | Dropped on paper. The fit takes the surer of two neighbouring anchors, and ignores one that is within 200 ms of the last, so a wide anchor would be overruled by a narrow one. |
| A message that holds for the frames after it, like Doubt | It must be sent again after each reconnection, and `ingest` changes its mind from frame to frame. |
| At the end of EncodedFrame (kept) | It has no state, and an encoder that leaves it off means what it always meant. |

An encoder can weaken its timeline's basis but not strengthen it, so a declared delay is never called measured.

## Where it is kept

A header has 96 bytes, and none is spare. Rings, spools and plain clients all count on that.

| Option | Verdict |
| --- | --- |
| A 97th byte, with a new version of each file format | Two readers for rings and two for spools, to gain two bits |
| A field that only peers send, packed by hand in each file format | A new format that forgot it would silently lose it |
| The high half of the kind's byte, packed by the codec (kept) | Old files read as `none`. The two public messages send the plain kind, and the basis after the header. |

Zero is `none` and not `measured`, since an old frame may have had a declared delay. The C interface puts the basis and the bound in the three bytes that were padding, so old programs still step through lists of frames.

## What an output does with an assumed frame

It may join no group, but streams must keep their sound. Giving streams `keep_unaligned` would have changed `serve`, the router, the multiview and the GStreamer element, and left every other program that decodes without sound.
So an assumed frame gets an instant as if it were aligned, and goes through the barrier as one, with the same rules for lateness and references. Only at the last step is it named in a gap in place of joining the group. It is still in `to_decode`.
Status does not count those gaps, or every camera with sound would look broken. The stated error is left out when the instant is chosen, and is in the frame's bound.

## Late stamps

The agent took a stamp from over 20 minutes ago for one of another clock, and remembered its own clock for 5 minutes. A screen with B-frames holds its last pictures for as long as it stands still.
A stamp is now foreign only if it is 20 minutes older than its timeline's opening, and the clock remembers 20 minutes, in about 150 kB.
