# A long absence wastes up to two segments of a ring

This bug is open.

## How it shows

While one of three nodes is away, the other two have room for two thirds of the history. In 3 of `LongAbsenceTest`'s 30 clusters they keep less than three fifths. Status reports the shorter history, and all within it has two copies.

## Cause

We listed each segment's times after each turn. These rings have eight segments, where a default one has 119, and the waste is in whole segments:

- Once the show has ended, the agents' last segment stays part empty while copies overwrite others.
- Repair's open segment holds the oldest copies of one refill when the next begins with its newest. It then lasts as long as those, though two thirds of it have expired.
- A few copies that are just newer than the oldest segment are enough to have it overwritten.

## What was tried

Copies from the newer half of the history first took over the agents' open segment, and never joined older copies. Clusters 0 and 17 then passed, but cluster 2 lost more than before, to the segment that this left part empty.
Keeping that segment open for older copies failed two of the three again, and also clusters of `ReplacementTest` that had passed, some of them for the newest frames in mid-show. Neither was kept.
