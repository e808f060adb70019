# A clip from an outage held the pictures of 10 s earlier

## Found by
The model that fixed [those frames' time of day](an-outages-frames-were-ten-seconds-late.md), by asking what else maps between the two times.

## How it showed
All nodes were down for 18 s, and an agent restarted meanwhile. `clip --start`, for a time in the outage, exited with 0 and gave pictures whose timecodes were 10 s earlier.

## Cause
A clip turned its times of day into one range of instants, on the old era's line. That agent's frames are on the next era's.

## Fix
Each frame is held against the bounds in its own era (`ClipBounds`). A clip reads on to the latest of those ends, until every camera has shown a frame past its own.

## Test
`CameraFileWriter.AClipFromAnOutageHasTheSameTimesOfDayInEitherEra`.

## What was tried
Choosing the new line for the whole clip fails for a machine that coasted into its spool, and one show can have both. Always reading to the later end would make clips from before an outage wait for its backlogs.

## Cost
`gaps.csv` of a clip no longer has rows for frames past its end.
