# A hidden drop misplaced frames at a start, after a stall and before an end

## Found by
A model that tested the watch for dropped frames.

## How it showed
A camera whose PTS counts frames dropped one while its encoder was starting or catching up, or just before its end. Frames were in the wrong groups until the next anchor.

## Cause
A frame counted as late only against the quickest of the last second. At a start and after a stall, those were late themselves. And fewer than three late frames were believed.

## Fix
Delays are measured from the anchors' times, so that zero is a floor that needs no evidence. The first frame's is believed, unless the next fall by most of a period. Any longer delay counts as usual only once it has held steady for 500 ms and an anchor has confirmed those frames. An encoder that becomes quicker is compared with the quickest that it ever was. Every frame that nothing has cleared is `assumed`.

Frames used to wait for at most 750 ms, so as to reach the spool within a second. They are spooled as drafts anyway, so they now wait as any other frame does, until they would be late. That reaches the next of a second's anchors, so an encoder that lags at each keyframe has all 1,020 of its frames aligned again, where it had 940.

## Test
`WrongStamps.AHiddenDropJust…`, `NorDoesOneAsAnEncoderRecoversFromALongSlowSpell` and `OneThatDoesNotSaySoIsAlignedByItsNextAnchor`.

## What was tried
The first version believed no delay until the second anchor. One loop that captures and encodes drops frames for just as long as its first frame takes, and the next then seem exactly as late, so a steady start proves nothing. But that cost every steady encoder its first GOP or two at a short delay, in 20 of 20 seeds of `steady-encoders-state-no-clock`, and failed 23 other tests. Programs of the last release must keep working, so that case is part of the assumption below. So is a take's tail that waited for a paused agent.
With no rule for the last few frames, a burst after a long stall was `assumed` before its own end could clear it. A frame now waits at least as long as a burst takes.

## What cannot be had
Such frames cannot be aligned *sooner*. `SlowKeyframeTwins` gives the same stamps at the same moments for a slow keyframe and for a drop. An encoder that becomes a period quicker just as its camera drops a frame is the twin of a healthy one, and is now an assumption.

## Cost
One named duration and one constant fewer. Without `pts_is_a_clock` or an anchor for each frame, an output with a short delay misses the first second of a take whose first frame was slow by most of a period. A last frame that came late is `assumed`. [A later fix](a-hiccup-cost-a-takes-edges.md) spared those that are late by under 50 ms.
