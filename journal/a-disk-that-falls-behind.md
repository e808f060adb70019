# A disk that falls behind

## Problem

With 720 cameras on three nodes, one of them down, saving fell 43 to 59 s behind, recorders missed up to 1,911 saved frames, and live pictures stopped for 13 s.
We took the disk for the cause of all three. It caused none of them alone.

## The roofline

Each survivor must write 720 MB/s, and here they share one virtual disk. On one guest `fio` wrote 2.8 to 3.9 GB/s to fresh blocks and 3.1 to 7.7 to used ones,
whatever the depth, with a sync every 12 to 32 MB. A sync took 0.1 ms. So write sizes and syncs were not the limit: that disk was idle half of the time while nodes refused frames.
On the idle guest of the figures below, `fio` wrote 1.2 to 2.0 GB/s for 3 s. Under the drills that disk fell to 0.4 GB/s, fully busy, after some 10 to 15 GB.

## Three causes

**One commit at a time.** The next began only once the loop had heard of the last, so a node saved 16 MB for each turn of a busy loop. Its queue of 96 MB was 130 ms of the show,
and each overflow cost a second's rest. Now batches of 4 MB or more follow each other, up to eight, and the queue may hold a second.

| `store_bench write`, MB/s, three runs in turn | Before | After |
| --- | --- | --- |
| An idle loop | 3,547, 1,884, 1,507 | 3,868, 1,851, 1,755 |
| A loop that is busy for 20 ms a turn | 554, 587, 599 | 1,843, 1,862, 1,618 |

We did not overlap the copy into aligned memory with the write. One node alone reached 4.9 GB/s where `fio` had 6.6.

**New frames were saved before old ones.** Live frames took what room the disk had, and the ring overwrote them while recorders waited for a backlog. The simulator hid this at first:
a recorder that keeps up reads from the nodes' memory. Pausing it for 2 s showed the loss.

| Option | Why not |
| --- | --- |
| A queue as deep as memory | It only puts the overflow off. |
| Write the oldest of the queue first | A commit of a small show takes the whole queue, so there is nothing to choose. |
| Refuse live frames while any agent has a backlog | One thin uplink would stop all saving. |
| **A line in capture time, which moves on while the disk has room** | Kept. It orders all agents with one number, and ends by itself if they have gone elsewhere. |

An agent keeps a place for each such store. With one for both, the quicker disk would run out of old frames and take live ones again. The price is that frames behind the line cross the network twice.

| 30 s of 3,200 Mbps a node in `sim`, with 8 s of history; the disks write | Slowest acknowledgements, before | After | Recorders, before | After |
| --- | --- | --- | --- | --- |
| 2,400 and 2,400 | 45 s | 13 s | Lost over 13% | Every frame |
| 2,400 and 1,600 | 77 s | 31 s | Lost over 47% | Every frame |
| 1,000 and 1,000 | Not all saved in 167 s | 64 s | Lost over 32% | Every frame |

The line had a price that we saw only later. It gains 0.8 s a second at most, so new frames went on waiting for longer than the disks had been slow, and a machine that died then took them with it (`sim --explore 1 --buildings --seed 111000277`).
A store now drops the line once it has moved over 4 s of the show without waiting for the disk, if no hold is open or the ring can take four times the backlog. A ring that is too small for that keeps the order, which is what it was for.

| `machine-dies-soon-after-the-disks-recover`, with a live output too: disks at about a quarter of the need until 29 s, and a death at 48 s | Before | After |
| --- | --- | --- |
| The last capture whose acknowledgement took over 1 s | 47.8 s | 30.6 s |
| When the backlog was saved | 50.6 s | 40.1 s |
| Frames that died unsaved, of 4,884 | 330 | 2 |

A faster line was not built: an agent's budget is three times its cameras, and live frames that a store refuses use a third of it.

**Page faults stopped the picture.** A profile by tenths of a second showed the loop asleep for most of a second, from 0.8 s into the show, while its readers faulted in pages at about 300 MB/s a core.
The 420 MB of warmed heap had run out, and one warming thread, 48 MB ahead, was slower than the show. Outputs shed cameras, and kept them shed. Four threads now keep a third ahead, in a heap of 2 GB.
On a busy guest, 8 s of that show released 40% of its timely frames before this change alone, and all of them after it (one run each).

A batch also keeps each camera's frames together, since reads of a backlog went through its machine's other cameras. That was not measured alone.

## The whole show

`tls`, 720 cameras for 14 s, on an idle guest, old and new in turn:

| | Before | After |
| --- | --- | --- |
| Written, GB/s of the 1.44 needed | 1.0 to 1.25 | 1.43 at 52 to 73% busy, until the disk slowed |
| Acknowledgement, p99 | 35 s; two runs had not ended after 55 s | 18, 0.2 and 12 s |
| Saved frames that recorders missed | 105 | 0, 0, 0 |
| Timely frames released | 65% | **99.6, 86 and 60%** |
| A node's memory | 1.7 GB | 1.8 to 2.1 GB |

So saving keeps up, and the picture still does not. In the second run the disk was never behind, so the cause lies in the nodes' CPU or memory. We took no profile there.
With 960 cameras of 2, 8 and 14 Mbps, nodes wrote up to 1.85 GB/s of the 1.92 needed before the disk slowed, and none of three runs ended within 45 s.

One run on a busy guest still lost 99 frames as `expired`: the nodes were too short of CPU to feed recorders, and saving goes before them.
