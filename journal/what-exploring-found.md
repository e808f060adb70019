# What exploring found

## How it went

The first whole run of the product held every promise, and so did the reference show. Of the first 200 drawn scenarios, 21
failed. Small shows were enough: each bug below shrank to a handful of cameras and at most a few events, and most have a
file in `tests/scenarios/`.

Two things in the draws earned their place. Stand-in payloads make 200 Mbps cameras free, so rings, backlogs and windows fill within
seconds. And demanding progress after the last fault caught a recorder that was stuck for good while breaking no promise.

## Bugs in the product

| Symptom | Cause |
| --- | --- |
| A recorder never sealed again | It fetches at most 128 entries ahead, and only a seal makes room. A camera that it had given up on came back with more old frames than that. Later, the same with 128 guessed frames on one instant. |
| A recorder lost saved frames | A restarted agent sends live frames ahead of its backlog. The hole before them began in the dead agent's run, so all of it was given up. |
| A recorder took 5 s for each dead camera | Each one's quiet time began only when it became the camera that was being waited for. |
| Slow disks froze the picture | The agent went down the ranking for good disks, past the three stores that outputs watch. |
| Two joins and one death lost frames | Outputs left a camera's old holders as soon as the ranking changed, with 1.4 s of frames still there. |
| One trickling node lost frames, in 17 of 60 seeds of one scenario | A missing frame's urgency was taken from the newest frame in hand. With that fixed, 1 of 100: a frame asked of the slow store was never asked of a quick one. |
| A stall on one camera made its neighbours late | The burst was taken for the show's rate, and the backlog was paced at three times that. |
| Frames with neither release nor gap | Three ways: a run that began and died while the output was down; a store that forgot its newest run when a new agent claimed the name; and a cut-off output that took silence for a camera with no frames. |
| Frames named twice | An unsettled subscription was closed with a gap to the end of the run, and the camera was then added again. |
| A B-frame without its reference | A new era's jump came between them. The bundle now finishes on the old era's time. |
| Good frames unsynced after a stall | Frames older than a new agent's first anchor were guessed as recent, and instants never go back. |
| Late frames with no late mark | Empty groups followed the first camera's rate, not the fastest one's. |
| An automatic delay that stepped | It moved with the clock, so a pause made it jump. It now moves with each group. |
| A distant site hardly caught up after a cut | Its round trip was taken for a queue. After a 60 s cut at 190 ms, the slowest 1% of acknowledgements took 84 s, and now 61 s. |
| The show went dark 80 s after two seats had drained | No majority was left. A retired node's seat now passes to a spare. |
| An output took over 2 s to return from a cut | It sat out the kernel's wait between connection attempts. |

The counters found two more at 30 nodes, where nothing failed. `store_stalled` was 28,385: a claim that was answered before it
was noted looked unanswered. `asked_every_member` was 2,400, once for each camera: recorders subscribed at every node
whenever an encoder was a second slow, which grows with nodes times cameras.

## Losses in the long tail

The first 24,000 seeds of a second search had 27 failures that were not about grouping. Each was shrunk and fixed by kind, and the
search went on through about 200,000 more. The product's share fell into four kinds.

**Time was trusted across eras.** A new era jumps 10 s or more, and each machine enters it when it hears.

| Symptom | Cause |
| --- | --- |
| Neither release nor gap | A frame's instant and a subscription's edge were in different eras. Converting between them needs the jump, which an output that started later never saw. So such a frame is simply named; a gap may now cover a few frames too many. |
| A frame 11 s late | An output that was finishing a bundle by the old time took the new era's frames too. |
| A recorder gave up at once | The jump counted as waiting. |

**A hole was treated as one thing.** Its start can be expired, overflowed or 75 s old while its end is a second old. Holes are now
given up by their end, and named in parts.

**A recorder waited for the wrong thing.**

| Symptom | Cause |
| --- | --- |
| Healthy cameras expired | It waited for a trickling machine as long as any frame came. The checker had excused this. One later seed made us guess that asking the stores about each small hole was too slow; a shortcut for that changed nothing in 120 seeds, and was taken out. |
| Stuck for good | Each reconnection of a trickling store restarted its wait. With two members absent, cameras' waits added up. |
| Saved frames called `lost` | After a cut, one direction of a link sat in back-off while the other kept it alive. |
| A slow encoder's new frames came too late | They queued behind a backlog that nobody wanted any more. Sending them first starved the start of short backlogs, and 6 of 4,000 seeds failed, so it applies only past 5 s. |

**Runs were found only by their frames.** One that passed or expired unheard got no gap, so stores now remember each run's last
time. A new agent's guessed times can be earlier than the old one's frames, and a search by time skipped those.

## Where the checker was wrong

About as many failures were the checker's, and each of these widened an excuse. They are the places to doubt first. A
later review took back several more that went too far; `docs/checking.md` lists what stands.

| It demanded | Why that cannot be met |
| --- | --- |
| That a recorder gets frames in true order, and a new subscription covers every later frame | A machine that has not heard of a new era goes on in the old one. |
| That a recorder never waits 2 s near a node's fault | It also waits for cameras that have closed, for a keyframe, or for a slow encoder that it just added. |
| That a recorder has every saved frame | Not after a stall longer than its patience, in a bundle that was never saved whole, or behind a fault that never ends. |
| A conductor after any one fault | A cluster with one seat has none to spare. |
| That a new agent takes frames within 5 s | The stores must first agree that the old one is gone, which the loss of two nodes delays. |
| That a new output starts within 1 s | It has no time until an election is over, so it gets a failover's 2 s. |
| Timeliness by an automatic delay's latest value | The delay at the frame's own time decides. |
| That a stall's burst crosses a capped link at once | It takes its sending time. |
| That a node with notice runs until its `kill` | It stops by itself. The checker is now told. |

## What still fails

`split`, in about 1 seed of 200. In the ten that were shrunk, the show had several families of frame rates, and one exposure
of genlocked cameras left in two groups. Most had free-running or distant cameras, or a family of one. Each frame was still released
and aligned.

About 1 seed in 800 fails in some other way. Those that were looked into:

- After an outage longer than the history, the backlog pushes newer frames out of the ring before a recorder reaches them.
- The checker judges an automatic delay's frames by a later delay, and an output's first or last frame by a rough clock.

A node that has had notice stops by itself shortly before its `kill`, and the checker is not told. With several nodes at once that
gave false alarms, so storms no longer draw `notice_s`. Single faults still do.

## Planted bugs

Exploring from seed 1, each patch in `tests/planted/` was caught at the seed shown. Draws have changed since, so today's seeds differ.

| Patch | Seed | Caught as |
| --- | --- | --- |
| `release-without-references` | 1 | undecodable |
| `never-fetch-elsewhere` | 1 | frozen |
| `cursor-forgets-its-instant` | 5 | disordered |
| `handover-loses-the-time` | 6 | shifted |
| `unnamed-hole` | 13 | missing |
| `acknowledged-after-one-copy` | 23 | incomplete |
| `acknowledged-before-the-disk` | 23 | incomplete |
| `stale-hand-over` | 201 | overdue |
