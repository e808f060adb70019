# A clip from an outage can hold the pictures of 10 s earlier

This bug is open.

## Found by
The model that fixed [those frames' time of day](bug-an-outages-frames-were-ten-seconds-late.md), by asking what else maps between the two times.

## How it showed
All nodes were down for 18 s, and an agent restarted meanwhile. `clip --start`, for a time in the outage, exited with 0 and gave pictures whose timecodes were 10 s earlier.

## Cause
A clip turns its times of day into one range of instants, on the old era's line. That agent's frames are on the next era's.

## What was tried
Choosing the new line wherever no clock measured the skip was weighed on paper. A machine that coasted into its spool has its frames on the old one, and one show can have both. So the range must be worked out for each camera, from its frames' eras.

## Test
`tests/known_issues/clip_inside_an_outage.py`.
