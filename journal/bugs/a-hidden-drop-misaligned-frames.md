# A dropped frame misaligned a camera until its next anchor

## Found by
A model that tested clocks and the time of day.

## How it showed
A camera whose PTS counts frames dropped one. Until its next anchor, its frames joined the exposure before, in groups 16.7 ms wide.

## Cause
One anchor vouched for every frame until the next, although each came a period later than before.

## Fix
`DropWatch` notices evenly stamped frames that come three quarters of a period late, from an encoder that is usually steady. They wait for a quick frame or an anchor, and are only `assumed` if neither comes in 750 ms. The examples take their PTS from the clock, and anchor every frame.

## Test
`WrongStamps.ADroppedFrameThatTheStampsHideMisplacesNoFrame` and the three tests after it.

## What was tried
Holding the late frames of every encoder failed 22 simulated shows, with the spool's earlier writes in the same run. Most had encoders that vary by 30 to 150 ms, whose timely frames then missed their outputs. So a hidden drop still misaligns such an encoder until its next anchor.

Judging steadiness by the mean change of delay missed every drop in two runs on a busy machine, so it goes by the share of late frames. A tester then showed that the frames behind each slow keyframe were held, and missed an output of 250 ms. So one long false alarm, or two within 11 s, also marks an encoder as unsteady for 11 s.

## Cost
A frame that is merely slow waits for the next quick one. When an encoder slows for good, its frames wait once, for up to 750 ms, so an output with a short delay misses them. Stamps that are uneven, a stated basis and an anchor for each frame all avoid the wait.

One or two late frames just before a still or a close are still believed, since a busy machine often makes those. A drop at just that moment misaligns them.
