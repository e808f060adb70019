# Finding one moment in every era

## The problem

A recording had one start, as a cluster time. That time jumps by 10 s or more at each new era, and a machine that is cut off or paused goes on in the old one. Its frames then look older than they are, so the recording began late, with no gap, and `finish` said safe.
The plain rule showed this in 4 of 200 shows with `--blackouts`, and in one ordinary show, whose machine was paused just after a restart of all nodes.

The view lists each jump, and stores corrected for those. But a jump is only guessed until a clock tells the conductor of it, and the list goes with the disks. Each earlier cure had added a guess for one such case.
The same forgetting gave frames of a lost era a time of day that was up to 10 s late, so `clip --start` missed them.

## Options

| Option | Verdict |
| --- | --- |
| Go by the time of day | Each era takes it from its conductor's clock. Simulated nodes disagree by up to two hours, and real ones need not be set. |
| Owe whatever a source had not counted when the recording began | It cannot rewind. It also takes in the whole backlog of a machine that was cut off long before. |
| Go back by the longest that each jump can be | That includes the outage, so a rewind of a minute in the morning would take in last night. Lost disks forget the bound too. |
| **Have each clock say what it saw** | A machine's own clock runs on through anything that happens to the nodes. Chosen. |

Only the last was built.

## How it works

- A manifest lists the jumps that its agent's clock has made, and for each run, the eras that timed it, with a time of day for each.
- A recording's start and end are *occasions*: an era, a time on that era's line, and a time of day. `EraMap` joins all the jumps, and so puts an occasion into any era. Where no clock joins two eras, and the view has forgotten one, it goes by the manifest's time of day.
- The copier moves a camera's start back, or a run's end on, by that map. `finish` and the nodes' retention use the same function, so they are right while the recorder is away.
- Files and clips date a forgotten era by its manifest. A row of `gaps.csv` keeps its era.
- Frames that only the time of day in a spool dates have a stated doubt: all of the pauses among them and after them, since any of those may have been a step of that clock. A recording takes them if they may be in it.

## What the first version missed

It kept the rule on the five known seeds, and failed on 2 of 400 new ones with `--blackouts`. In both, the recording began in an era that only the recorder ever followed. The recorder's own jumps now count too, and it restates its start in the present era if no source knows the old one. One of the next 500 needed the same for its end.

## What it costs

A camera can begin early, by up to the jump, when one of its runs died unheard in the old era. A run's listing is about 20 bytes longer, and each new era sends each manifest again.
