# A hidden drop misplaced frames at a start, after a stall and before an end

## Found by
A model that tested the watch for dropped frames.

## How it showed
A camera whose PTS counts frames dropped one while its encoder was starting or catching up, or just before its end. Frames were in the wrong groups until the next anchor.

## Cause
A frame counted as late only against the quickest of the last second. At a start and after a stall, those were late themselves. And fewer than three late frames were believed.

## Fix
Delays are measured from the anchors' times, so that zero is a floor that needs no evidence. A longer delay counts as usual only once it has held steady for 500 ms and an anchor has confirmed those frames. An encoder that becomes quicker is compared with the quickest that it ever was. Every frame that nothing has cleared is `assumed`.

Frames used to wait for at most 750 ms, so as to reach the spool within a second. They are spooled as drafts anyway, so they now wait as any other frame does, until they would be late. That reaches the next of a second's anchors, so an encoder that lags at each keyframe has all 1,020 of its frames aligned again, where it had 940.

## Test
`WrongStamps.AHiddenDropJust…`, the two after the first of those, and `OneThatDoesNotSaySoIsAlignedByItsNextAnchor`.

## What was tried
Believing the first frame's delay would spare a steady encoder any wait. But one loop that captures and encodes drops frames for just as long as its first frame takes, and the next then seem exactly as late. That is the likeliest drop of all.
With no rule for the last few frames, a burst after a long stall was `assumed` before its own end could clear it. A frame now waits at least as long as a burst takes.

## What cannot be had
Such frames cannot be aligned *sooner*. `SlowKeyframeTwins` gives the same stamps at the same moments for a slow keyframe and for a drop. An encoder that becomes a period quicker just as its camera drops a frame is the twin of a healthy one, and is now an assumption.

## Cost
One named duration and one constant fewer. Without `pts_is_a_clock` or an anchor for each frame, an output with a short delay misses a take's first second, a take that ends before its second anchor is `assumed`, and so is a last frame that came late.
