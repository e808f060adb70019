# A restart of all nodes moved every saved frame's time of day

## Found by
Four models independently, which tested the core, time, the media commands and the operator's tools.

## How it showed
After all nodes had restarted, `clip --start` exited with 0 and held the pictures of up to 10 s later. A running `record` repeated 10 s of timecodes and listed a hole that did not exist.
Each further restart added 10 s. `clip --last-s` and `serve --rewind-s` fell short by the time that a new era had skipped.

## Cause
The map from cluster time to the time of day was only in the view. A new conductor began it again with one segment, which reached back in a straight line across the era's jump.
Even a view that survived had two faults. Frames that the new era timed from before its start took the old era's segment, and only the last 64 segments were kept.

## Fix
The map is now made of **lines**, one for each unbroken stretch of cluster time, and each node keeps it beside its ring, with the skips.

- Two maps merge line by line, and the later revision of a line wins whole.
- A restarted node puts its map in its view before any election. The rule that only the best informed seat stands then makes the era's first view right.
- A node that comes later passes up what the view lacks, and a running client keeps the lines that every node has forgotten.
- A line begins where its era takes over. For frames that lie in the skip, it reaches back half way to the last time in use.
- Segments are dropped only once every ring has overwritten their frames. The limit of 4,096 is for a cluster that idles for months.
- All rewinds share one function. Where no clock measured a skip, the times of day on its two sides give its length, in place of a guess of 10 s.

## Test
`Blackout.OneTimeOfDayNamesTheSamePicturesThroughThreeRestarts` has a quick restart, a night and a wiped node. See also `Blackout.TheTimeOfDayRunsOn…`, `Blackout.ARewindCounts…` and `Day.NoTimecodeChanges…`.

## What was tried
These were weighed on paper.

- Subtracting the view's skips: one that nobody measured is a guess, even overnight, and only 16 are kept.
- A plain union of segments: a slew's end is planned a minute ahead, so an old disk would bring it back into the middle of the next era.
- Starting the new segment earlier, so that it covers frames that reach back: `cluster_time_of` would then look for the seconds before a quick restart in the skip, where no frames are.

## Cost
Views, beacons and the nodes' relays have appended fields. A view grows by 49 bytes for each restart of all nodes, until the rings have overwritten that time.
Frames that an earlier release saved keep their time of day only if the nodes are upgraded one at a time, since its map is on no disk.
