# `finish` reported no gap for a take that had some

## Found by
A model that tested the operator's tools.

## How it showed
A take lacked 203 pictures. After a rolling restart, or ten minutes after the take, `finish` said "No output reports a gap".

## Cause
Gaps came only from outputs' own reports, which a node keeps for ten minutes and in memory. The logbook had an outline of each ended output, with no gaps.

## Fix
`ShortfallBook` keeps what each recorder lacks for a day, and the logbook carries it. Past 24 rows, the rest are summed.

## Test
`Finish.ListsWhatAnEndedTakeLacksOnceOnlyALogbookTellsOfIt`.

## What was tried
Putting the gaps into the outlines was considered first. Four takes of 240 cameras would have filled that list, and pushed out the silent recorders that "safe" depends on.

## Cost
Logbooks have an appended list, and each other list has a ninth of the room in place of a seventh. `finish` also lists the takes of an earlier show on the same day, with their age.
