# Repair at full speed

## The problem

A wiped rack of a large show lacks terabytes. Each link of repair was held to 300 MB/s, whatever the disks and cores could do. It went from the newest frame to the oldest, so what a recording still lacked could come last. Nothing said how long it would take.

## The pace

The fixed rate was there to bound the receiver's memory, which its queue's limit and the sender's window already do. What is left to protect is CPU, so a link may now use 30% of its sender's, as measured. That is the old rate on one core.

| Share of the room that a show of 1 Gbps leaves, simulated | Before | Now |
| --- | --- | --- |
| Links of 7 Gbps | 40% | 99% |
| Disks of 7 Gbps | 40% | 83% |

The disk loses the rest to a sync for each 8 MB. Simulated reads cost a disk no bandwidth, and simulated sending no CPU.
A window of 8 MB in place of 4 gained nothing there. We kept it for disks that are slow to answer, since reads count against it, and did not measure that.

On real processes, encrypted, with two cores a node and one shared disk, an empty node took 975 MB in 2.33 s before, and 932 MB in 1.47 s after. Its best fifth of a second went from 675 to 1,194 MB/s, beside as much reading.
That disk wrote 2.4 GB/s by itself. No live frame was withheld at a delay of 100 ms. That is one run each on a busy machine, and far short of the 20 GB that would show a steady rate.

The speed [exposed a loss](bugs/a-fast-refill-overwrote-its-own-copies.md) in rings that grow.

## The order

Each link has two sweeps, and the frames that some hold lacks go first. On a ring that cannot grow, that is so only within the usual history, since older ones would take its room.

## The time left

A node divides its frames that are short of a copy by those that its peers saved in the last 10 s. Counting frames is enough, since a sweep goes through all cameras at once. In one simulated refill it said 18.9 s, and took 19.5.

For the cluster, the longest of the nodes' estimates is right if they share no bottleneck. If they share one, as with a single new disk, all end at about the mean.
Status gives the figure half way between, which is within a sixth either way where one of two nodes has twice the other's work. That part is reasoned, and was not measured.

## Not changed

A forgotten output whose hold has filled the disks still stops repair. Each copy would overwrite a frame that the hold lacks, and only a timer could tell a forgotten output from one that will come back.
