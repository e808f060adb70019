# Using more than one core in a node

**Problem.** When 42 outputs pull all 240 cameras, each node sends 27 Gbps, which took about 1.8 cores. The protocol logic is
single-threaded so that the simulator can run it. Only the driver may use threads.

Results of `scripts/bench pull-all` on a 32-core guest. The whole drill keeps about 20 cores busy.

| Design | Runs that held | Ack p99 | Seconds that the guest's cores waited for the host, in each benchmark run |
| --- | --- | --- | --- |
| Share a turn's writes among threads and join; outputs ask in step (26b5f37) | 0 of 1 | 344 ms | 1 |
| The same, with large subscriptions out of step (6983b9d) | 1 of 2 | 268 and 327 ms | 1 |
| The same, at most 768 KiB a link in a turn (adf4b39) | 0 of 3, with only 23 to 30% of frames delivered | 86 to 92 ms | 14 to 28 |
| Hand each large write to a thread, and do not wait (464bb64) | 0 of 3 | 185 to 201 ms | 4 to 31 |

Sharing and joining needs no locks, which is why it came first. But the loop stands still behind its slowest helper, and
acknowledgements wait with it. Smaller turns cured that and starved the outputs. Handing off keeps both moving: a link's queue
is two batches, so the loop fills one while a thread drains the other, and the link puts off reading and closing meanwhile.
That stayed. Reads are still shared and joined.

**It is not solved.** The last two designs ran while the host was busier, so the table cannot rank them against the first two. In
each failure that was looked at, the first frames lost were captured within about 1.5 s of the start, and belonged to cameras late
in an output's list. That is when the outputs first touch about 6 GB of new memory. A reader that falls 32 MB behind is sent
notices and must fetch, which costs the node more, so it may not catch up. Neither cause has been confirmed.

Warming the nodes' heaps did not settle it: the next run on that guest delivered 26%. On a second guest the same design held in 2 of
2 runs. Raising the 32 MB limit to 96 MB there held in 2 of 3 and delivered 50% in the third, so the limit is not the cause, and stayed.
