# A long history, without its index

## Problem

A start read every frame's index entry, and a node kept 37 bytes for each. Twelve hours of 240 cameras are 415 million frames on each of three nodes: 15 GB, and minutes before a replay.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A smaller entry | Memory and the start still go with the frames. |
| A summary of each segment | A segment has 12 frames of each camera, so there would be 35 million summaries. |
| An index file | Two files that must agree, and a second way to read a segment. |
| **A digest for each chapter of 131,072 frames, in a later segment's first batch** | A start reads those batches already. Earlier releases skip the field, and a lost digest only costs a scan of its segments. |

A digest lists each camera's ranges and their times, which is all that surveys, repair's census and notices need. The index became a cache: a chapter leaves it when it is 3 minutes old and
5 s unused, and comes back by the same walk that a start makes. So a default ring of 2 minutes shelves nothing, except at a start.

We had feared that every use of the index would have to wait for the disk. Only a read, a lookup and a rewind's first step do. A live reader never waits, and is told of whole pieces.
The ring loads a chapter before it overwrites it, so the horizon and second copies stay exact.

## Measured

`store_bench fill FILE 160 HOURS` and `store_bench start FILE`, on a busy machine. The payloads are holes in the file, so only indexes are read.

| History | | Takes frames | Knows its history | Memory |
| --- | --- | --- | --- | --- |
| 2 hours: 69 million frames, 1.2 TB | Before, one run | 2.8 s | 58 s | 2,597 MB |
| | After | 1.5 s, twice | 1.5 s | 38 MB |
| | After, straight after the fill, whose writes may have been under way | 13 s | 13 s | 38 MB |
| 1 hour, on a quieter machine | After, three runs | 0.4 to 0.5 s | 0.4 to 0.6 s | 28 MB |

An old frame came 30 to 60 ms later. A running node also keeps the last 3 minutes' index, which is 64 MB for this show.

To test it, we ran every scenario and 400 drawn shows with chapters of 4 MB that were shelved after 2 s. Twelve scenarios blamed the source for an output's absence, since a shelf had no arrival ages.
A piece now keeps its worst age. With that, one scenario and one drawn show failed only under those settings, and we did not trace them.

## Reading fewer first batches

A start still read the first batch of every segment: 206,000 reads for twelve hours, which took over 4 s in simulation, and the node took no frames until then. Holds make such rings ordinary.

| Option | Verdict |
| --- | --- |
| Name the next few segments in the side file, and write to those at once | Not built. The scan would read segments that are being written, and the file and the ring would have to agree after any crash. |
| **Follow the digests** (`RingSurvey`) | A digest is in one of the first segments of the next chapter, so reading a chapter's first four leads to the chapter before. 256 sweeps side by side each soon meet one. No format changes. |

A chapter is believed while the segment that would be reused first is unchanged. Three cases break that rule, and are read in full: the two oldest chapters, where a failed write may have let a later segment go first;
the segments of an old backlog, which overwrite each other out of turn; and any segment on which two digests disagree.
A start that had to make many digests writes them all in one place, which this walk would miss for ever. So if much is left undescribed, it reads every first batch after all.

The twelve hours now take frames within the test's 2 s. This was timed only in simulation.

## Left

- A ring from an earlier release is read whole once.
