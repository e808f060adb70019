# A node's memory through faults

**Problem.** A survivor of three holds 350 MiB of frames, but its process peaked at 630 to 810 MB, and the goal is 600.

**What held it.** We guessed send queues to dead peers. Counters in a scratch build showed that those copied next to nothing. Instead:

| Cause | Size |
| --- | --- |
| Holes in the heap. A node reads frames one by one while it hurries, and into 512 KB blocks otherwise. Blocks did not fit where single frames had been, so the heap grew while its use fell. | 100 to 130 MiB |
| A 4 MiB buffer for each of 12 threads that read the disk, from the first repair or replay on | 48 MiB |
| The heap that is warmed ahead of its use, and spare buffers. Both are wanted. | 72 MiB |

**Options.** Peak memory in MB, one drill for each figure:

| | `blackout` | `rolling-restart` | `siege` |
| --- | --- | --- | --- |
| Before | 677 | 640 | 683 |
| Reading threads keep 1 MiB, and spare buffers are freed before a block is allocated | 592, 601 | | 634, 654 |
| **Reading threads keep 1 MiB, and frames up to 64 KB are cut from blocks** | 684, 501 | 500 | 543 |

Freeing the spares was not enough, since the index and the frames still held lay between the holes.

Two ways were passed over on paper. Returning holes to the kernel brings back the page faults that make frames late. Counting all memory
against the store's limit would evict live frames for the sake of a slow peer, and trade a goal for a promise.

**What remains.** After a blackout, frames can wait for the new era's beat and then come in a burst. Each is held for 1.5 s from its arrival, among
blocks that the backlog left half empty: that is the run of 684. `plain-clients` peaked at 651 and 658. There the payloads in use exceed the
store's by about 100 MiB, most likely frames from other nodes that its barriers hold, and the blocks that those pin.

**The limit itself was a fault.** It was 448 MB, which is 1.5 s of 2.4 Gbps. A node of a larger show dropped frames from memory before they were
due, and served them from its disk. If the disk was behind, they were nowhere. With 5.8 Gbps of cameras on two disks that write 4.8, the simulator
withheld 901 live frames, and none once the limit was lifted, nor with disks that write 1.5. Frames leave memory after 1.5 s anyway, so the
show bounds the use, and the default limit is now half of the machine's memory.

## Ready for a failover

**Problem.** The heap was warmed a third ahead of its use, but a survivor of three grows by half. So it warmed the difference, and then a third of the new total, at [the worst moment](what-an-overloaded-node-gives-up.md).

**Choice.** The store says what it would hold after a failure. It needs no view for that: agents also claim each camera at the store that stands by for it, so the growth is the claimed cameras over the flowing ones, and at most a half. That falls to 1 as soon as it has taken over, so nothing more is warmed.
The warming threads run only on idle cores. They touch each page themselves, because `madvise` would hold the address space's lock while such a thread waited for a core.

360 cameras on nodes of two cores, one run each on a shared machine. Other changes lie between the two builds, but none to the warming.

| | Before | After |
| --- | --- | --- |
| A node's memory before the loss | 572 MB | 673 MB |
| A survivor's peak | 903 MB | 746 MB |
| Warming in the 1.5 s after the loss, in core-seconds | 0.6 to 0.8 | 0.005 |
| The loop's wait for a core in that time | 24 to 31% | 6 to 13% |

Threads that read the disk now have a niceness of 10. With 19 a busy machine would hold a read up for hundreds of milliseconds, by our estimate. On a node of one core the loop still waits up to 30% of the time while recorders catch up, where it was 50%.
