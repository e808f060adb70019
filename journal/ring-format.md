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
