# The ring on disk, and the wire format

## Problem

A node writes up to 240 MB/s and must confirm each frame within 50 ms. It may come back with a torn, old or corrupt disk,
and it cannot vote until it knows what it has, so recovery must not read the payloads.

## Choice

Segments of 32 MiB hold batches. Each batch starts with an index of its records, and is written with one call and one sync.
Recovery reads only the indexes, 128 segments at a time. Payloads are checked afterwards in the background, and again at
every read. A record that fails is forgotten, which is all that repair needs to replace it.

| Passed over | Why |
| --- | --- |
| A separate index file or a superblock | Two writes that must agree, and one block whose corruption loses the whole ring. Here a bad index costs the rest of one segment. |
| A position that counts bytes across laps | The mapping changes when the file grows. Segments carry sequence numbers, so a larger file just has unused ones. |
| Receiving straight into the ring's memory, as a bare relay does | A frame that is half received from a slow agent holds up the commit of everything behind it. |
| Trusting a copy found on disk when an agent sends the frame again | The last batch before a power loss can have a sound index and a torn payload, and the agent resends exactly those frames. They are written again. |

Each batch's checksum is seeded with the previous one's, and the first has a random salt. Otherwise the bytes after the last
batch, which are an earlier lap's payload, could be made by a camera to look like the next batch.

The price is an index in memory, of 32 bytes a frame: about 1.1 GB for each hour of a 240-camera show on one of three nodes.

## The wire

Messages are fixed little-endian fields, listed once for each struct (`src/base/wire/codec.h`). Protobuf was the first plan for
control messages. But nearly all messages are frames, notices and receipts, which would have needed the fixed form anyway,
and one format means that a client in another language needs only `struct.unpack`. Readers ignore trailing bytes, which gives
the one kind of evolution that we expect.

## How long a start takes

A start took 8 to 13 s for 15 minutes of history, however few the bytes. Each batch says where the next is, so the scan made two reads
for each commit, one after another. A light show puts 8,000 commits in one segment, so reading 128 segments at a time gained nothing. Those
reads were also one request, which one thread serves.

Now each of 32 segments has its own requests, reads through small batches up to 1 MB at a time, and gets a large batch's index in one read.

| History of four cameras with small frames | Before | After |
| --- | --- | --- |
| 15 minutes, 184 MB | 12.8 and 8.2 s | 0.9 s, twice |
| 12 hours, 8.8 GB | not run | 4.6 s, twice |

These are from the start until the status page shows the ring as read, on a busy machine. The node took no frames until then.

## Writing before the ring is read

| Option | Why not |
| --- | --- |
| A summary in each segment, and an index loaded on demand | A new format, with a full scan for old rings all the same, and every use of the index would have to wait for the disk. |
| Write to a fresh segment at once | Each restart would cost 32 MB of history, so a node that keeps crashing would empty a small ring. |
| Take frames, but serve nobody until it is read | Its copy would count, and be of no use to a live output if the other holder died. |
| **Look at each segment's first batch; read the newest, and then the rest from the oldest** | Kept. The format is the same. |

A first batch gives a lower bound for its segment's age, so the ring knows when the oldest segment that it has read is the oldest of all, and overwrites no other.
Live outputs already discount a store that has just started, as its disk may be empty. Recorders, lookups and surveys take a lack for a fact, so they get Goodbye until the ring is read.

| 12 hours at 60 fps, 8.9 GB, three runs on a busy machine | Takes frames | Serves an 11-hour rewind |
| --- | --- | --- |
| 4 cameras | 0.5 to 0.7 s | 3.1 to 3.7 s |
| 16 cameras | 0.7 to 1.0 s | 7.9 to 9.6 s |
| 16 cameras, indexed an entry at a time (one run) | 0.9 s | 11.5 s |
| 16 cameras, release 0.1.0 (one run) | not within 150 s | not within 150 s |

The rings were written directly, with a commit every 20 ms and frames of 8 bytes. Putting the newest segment first took every other entry off the index's fast path, hence the stretches.

Left: taking frames still costs one read for each 32 MB of ring, which was not measured on terabytes. The conductor waits for the whole ring, since only that shows the highest time on the disk.
A 240-camera show of 12 hours has 400 million entries on each node, so about 90 s and 15 GB to index. [Chapters](chapters.md) have since done that.
