# The status page is a client, even inside a node

**Problem.** The page must be served by any node, outlive the conductor, and leave the hand-over within a millisecond of
due time. Agents and outputs report to two nodes each, so no node knows the whole show.

**Options.** The conductor could gather the reports and publish one overview. That was passed over on paper: the page would go
blank for an election, which is when it is wanted. So every node merges for itself, and the question was where. These are CPU
milliseconds for one call, timed once with a scratch program over `tests/status/made_up_show.h`, with five minutes of margins
for each camera, on a busy machine:

| Step | 240 cameras | 2,400 cameras |
| --- | --- | --- |
| Copy and encode a node's report | 0.018 | 0.35 |
| Merge three reports, and find the problems | 2.3 | 31 |
| Write the JSON | 3.0 (112 KB) | 39 (1.1 MB) |
| Write the metrics | 1.1 | 14 |

On the node's loop, each of the last three would break the millisecond at 240 cameras. So the loop only encodes its report. A
thread with a `RealHost` of its own, at nice 15, asks every node over the same link that `framealign status` uses, and merges. The
page, `status`, `check` and `finish` therefore share one merge and one list of problems, which do no I/O and are tested on
made-up reports. The price is that every node asks every node, each 0.9 s, whether or not anyone looks. Asking only while a page
is open would lose the margins' history just when someone first wants it.

**The HTTP library's defaults were wrong for a node.** cpp-httplib compresses JSON with Brotli at its highest quality whenever a
browser offers it. One reply took 240 ms of CPU at 240 cameras and 2,739 ms at 2,400, against 1.0 and 3.4 ms uncompressed: an open
page, refreshing each second, would have cost a quarter of a core at the smaller size. Bodies now go through a content provider,
which the library does not compress. Its stream also takes headers without limit, and its pool queues connections without limit,
so `web_server.cpp` replaces both.

**What the first version got wrong.**

- Nodes dropped a report when its link closed. A page that had been open remembered the machine, but a fresh `framealign status`
  could not see that it had ever existed, and `finish` would have called it safe to pull the power with a machine cut off. Nodes
  now keep reports for ten minutes, with their age, and an agent that finishes sends a last one.
- History read 36 ms after eight seconds of a small show. The store gave its first segment's newest frame as its oldest.
- `status` advised `promote` as soon as two seats stopped answering, and the survivor then refused it, because it still counted on
  its peers. The first end-to-end test caught that. The command now keeps asking for five seconds.
- The first picture of a real show, with a node down, put live outputs 0.5 s behind where 1.4 s was right: the cluster's time was read
  before the wait for the dead node, and the rest after it. It also told a stalled machine to change its encoder's settings.
  Made-up reports had shown neither.

**Does watching cost anything?** `scripts/measure-status` drills the Kestrel show unwatched, and then with Chromium on a page and
every node scraped each second. One pair of runs, with other work holding the machine's load average near 70, which sets the
lateness in both:

| | Node cores | Node MB | Hand-over p99.9 | Worst | Ack p99 |
| --- | --- | --- | --- | --- | --- |
| Unwatched | 1.349 | 312 | 5.77 ms | 20.0 ms | 78 ms |
| Watched | 1.372 | 315 | 5.51 ms | 24.0 ms | 80 ms |

Two pairs on `kestrel-failover.toml` gave 1.470 against 1.368 cores and 1.558 against 1.529, so the cost in CPU is within the noise.
The worst hand-over was higher when watched in all three pairs, by 0.8 to 6.5 ms; the browser ran on the same full machine.

**A password, not the key.** A browser cannot use a pre-shared key, and the page was at first plain HTTP. Sending the viewer's secret would
hand it to anyone on the path. The password is the key's grant and an HMAC under its secret, so a node checks it with no list of
users, revoking the key revokes it, and a stolen one opens only the page.
