# Repair in the order of the disk

## Problem

A node that returns empty after a minute of 240 cameras leaves 580,000 frames with one copy, and the goal is two again within 30 s.
One run copied 23,000 frames a second, slowed to about 4,000 after 22 s, and did not finish.

## What we found

That slowdown did not recur on another machine, so its cause is inferred. The disk's counters showed one read for each frame:
repair took 512 KB of one camera at a time, and a camera's frames lie between all the others'. So it asked for 33,000 small reads a
second, from a virtual disk that all three nodes shared. Cloud disks ration exactly that.

Our first guess was that the window collapsed once commits took longer than its 60 ms limit on lag. In simulation, with every
disk capped at 400 or 250 MB/s, repair went on at the disks' spare rate, so that guess was wrong.

## Both ways

`drill scenarios/wiped-after-a-minute.toml`, one run each, on a 32-core virtual machine with a load of about 40:

| | One camera at a time | All cameras, in disk order |
| --- | --- | --- |
| Commit | the parent of `1817dc4` | `1817dc4` |
| From the restart to two copies | 21 s | 15 s |
| Frames a second | 33,000 | 46,000 |
| Reads a second | 33,000 | 4,300 |
| MB read a second | 700 | 1,200 |
| Picture freeze, ack p99 | 7.6 ms, 49 ms | 11.6 ms, 60 ms |

Disk order reads through the frames that need no repair, so it moves 1.25 times the bytes for each frame, in a tenth of the
requests. We chose it because small reads are the scarcer resource on network disks and the only one on spinning disks. The check
of payloads after a restart uses the same sweep.

Frames now arrive one or two of a camera at a time, newest first. The index kept a separate span for each piece that arrived out of
order, so it now joins spans that touch.

## A later stall was the disk

Repair later stopped with 96,000 frames left. With the disk's counters beside it, the next run was slow exactly while the disk was always busy,
and went back to its full rate within a second of the disk's recovery. The disk had first slowed before the fault, with no repair running.
[Failover](figures-before-the-deadline-scheduler.md#repair) has the figures.
