# Where a show's CPU goes

**Problem.** The first Kestrel drill held every promise, but its nodes used 1.36 cores where a bare relay used 0.60: 2.3
times, against a goal of 1.5. Agents used 3.6% of a core, and hand-over was 1.8 ms late at p99.9.

All figures are `scripts/bench kestrel` on an otherwise idle 32-core guest, unless marked. Single runs there differ by 10%, so
a step smaller than that is a guess from its profile, not a result.

| Step | Node cores | Relay | Agent | Outputs | p99.9 | Ack p99 |
| --- | --- | --- | --- | --- | --- | --- |
| First run (f648880), median of 3 | 1.36 | 0.60 | 3.6% | 1.17 | 1.8 ms | 34 ms |
| Payload pool; no early wake for far timers (5cf7371), median of 3 | 1.38 | 0.59 | 3.4% | 1.08 | 1.9 ms | 35 ms |
| Gathering on agents and outputs; timers before reads (8fe18ca), one run | 1.25 | | 2.5% | 1.11 | 1.9 ms | 44 ms |
| Asking in step; huge pages; short time slices (26b5f37), median of 3 | 1.03 | 0.60 | 2.4% | 1.29 | 0.9 ms | 42 ms |
| The end of this work (88b1816), median of 3 | 0.97 | 0.54 | 2.3% | 1.17 | 0.9 ms | 43 ms |

The last step made three changes at once, so their shares are not known. It raised the outputs' CPU by about 0.15 cores,
probably because they now all receive at the same moment.

**The first profile** of a node: `sendmsg` 42% (11 of them waking the receiver, 13 copying and zeroing pages), `recvmsg` 12%,
`memmove` 6%, `malloc` 5%, and 10% in three short functions of the store that did nothing but miss the cache. A wake-up
costs more than handling a frame. The last profile is flat: 60% kernel, mostly TCP's own work for 60 agents' receipts and 42
outputs' batches. The relay has 14 subscribers a node, no receipts, and all its frames arrive on one tick.

**How long to gather** (one run each, with huge pages):

| Node, agent, output (ms) | Node cores | Agent | Ack p99 |
| --- | --- | --- | --- |
| 4, 6, 0 | 1.12 | 2.5% | 43 ms |
| 8, 8, 0 | 1.08 | 2.3% | 51 ms |
| 8, 12, 9 | 1.16 | 2.1% | 58 ms |
| 12, 12, 13 | 1.03 | 2.0% | 65 ms |
| 8, 8, 9, committing every 50 ms in place of 25 | 1.10 | 2.4% | 78 ms |

The guess was that gathering would be the main lever. It is weak past a few milliseconds, because an agent's link carries only
160 frames a second, and every further step spends the 50 ms that an acknowledgement may take. So 4, 6 and 5 ms stayed, and the
agent misses its 2%. Gathering would have given a wrong capture time to an encoder that declares its delay in place of sending
anchors, so such a link turns it off.

**Receive buffers.** The plan was to receive into large shared blocks and hand out slices. It was dropped before it was built: an
output with 16 of 240 cameras that stalls would pin 15 times what it queues, and the store's memory limit would be a fiction. Each
payload has its own buffer, at the cost of one copy from a warm scratch buffer. Three variants were run side by side on a busy
machine, in a relay that had only the driver (medians of 3):

| Variant | Cores |
| --- | --- |
| As built | 1.08 |
| Read each header first, then its payload in place, with no copy but a system call for each frame | 1.09 |
| `malloc` on huge pages | 1.02 |
| CUBIC in place of BBR | 1.30 |

So the copy stayed, and the congestion control is left alone. The pool that recycles buffers made no difference to nodes, though
`malloc` was 5% of their profile; the outputs gained 8% in that step.

**Not tried.** `vmsplice` would remove the send copy, but nothing says when a loopback reader is done with the pages, so a
paused output could be given overwritten bytes. `MSG_ZEROCOPY` copies on loopback, so it could not be measured here.
