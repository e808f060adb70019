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

## Other draws find other faults

By now the explorer failed 2 of 6,000 fresh seeds, which said more about its draws than about the product. A second generator
(`scripts/explore-venues`) has more cameras, odder rates, paths at their limit and longer faults, and 209 of its 3,000 seeds failed. Nearly all
were [splits](grouping-and-beats.md#sharing-by-doubt). The rest, with those from variants of it:

| Symptom | Cause |
| --- | --- |
| A time that was 16 ms out was certified | A distant agent restarted on a full link, whose queue was as steady as an idle path. Its first probes, sent before any frame, now count. |
| A picture froze for 23 s, in 30 of 200 seeds | An output woke from a pause to the old conductor's answer of a minute ago, and took the middle of that round trip. Also making it wait for a second opinion at each new era parted B-frames from their references in 3 of 12,000 seeds, and was taken back. |
| Neither release nor gap | After a cut, two stores that never had a dropped camera answered first, and that closed its account. |
| A recorder lost frames to a cut of 58 s and a dead node, in 9 of 12 seeds | Rings were overwritten in the order of their writes, so repaired copies outlasted newer frames. See [rings](rings-that-grow.md#repair-shortened-a-ring-that-could-not-grow). |
| A recorder gave up a camera as it came back | It took the camera's time off air for time spent waiting for the stores, or restarted stores' ignorance for a camera off air. |
| A recorder took 5 s more for each dead camera | Reading a camera's last frames from history passed for a sign of life. |
| Timely frames were late after a stall | The store with the fewest of a machine's cameras caught up first, so the others looked stalled and got their frames twice. |
| A distant agent took over 5 s to lock, in 35 of 50 seeds | It left a congested node only for one with half the round trip. Also leaving after two jittery seconds took 140 failures of 550 harder runs to 121, and was left out. |

## The last known losses

These had been traced and left. Each shrunk scenario failed in all 20 seeds that we tried, unless the table says otherwise, and now in none.

| Symptom | Cause | Rule now |
| --- | --- | --- |
| No gap for a run, after over 16 restarts of an agent in an output's cut (one seed) | The first store to answer had missed it, and the cursor had forgotten that far back. | Older runs are forgotten only after two minutes in touch with the stores. Keeping a store's 256 for good would add up to 2 KB a camera to every group of a plain client. |
| An instant picture named frames twice (unit tests) | The place that it had wound back from was not in the cursor. It also wound back past its run, so a store could offer it an older one. | It winds back within its run, and the cursor says from where. |
| A rewind across a new era missed 10 s, with no gap (59 of 200 seeds) | It counted cluster time, which had jumped. We first took this for a missing gap, but aligned frames were lost too. | The view lists what each era skipped. Counting by the time of day would let a stepped wall clock move the start by hours. |
| A camera lost its start if it came back during a cut, and a machine its backlog if it was cut off twice (one seed) | The wait ran from the camera's last frame, or from the start of a rewind. | An agent gets the whole wait when it falls silent. Giving it each time held a recorder for good behind a machine that came and went, in 51 of 60 seeds, so now something must have come since. Waiting from the last delivery would cost a lagging recorder 75 s at every permanent hole. |
| A cluster of two lost frames to a damaged disk | The restarted seat listed only itself, so "every member" had answered. | Stores say how long they have listened. Nothing is `lost` while the list may be that new. |
| Frames were `lost` with one holder emptied and the other away for 25 s | One absent store got 10 s. | It gets 30 s if another has restarted since the frames' capture. |
| A recorder that was cut off for 100 s lost 96 s that the rings still had (one seed) | It gave cameras up after 75 s, though no other camera could gain by that. The checker excuses this at the default `history_s`. | While it reaches no member, it waits. If it closes meanwhile, it calls nothing late. |

We could not make a backlog push newer frames out of a ring before a recorder reached them, in five kinds of outage of over twice the
history. Rings now [overwrite their oldest frames first](rings-that-grow.md#repair-shortened-a-ring-that-could-not-grow).

## Joins, trickles and branches

| Symptom | Cause | Rule now |
| --- | --- | --- |
| An output that restarted just after a join missed saved frames (seed 1304132) | It never saw the join, so it did not look at the store that the newcomer displaced. | It looks one store further for each that has listened for under 3 s. |
| One that came back from a cut called frames `late` (seed 1312500) | We guessed the same cause. But its view had no newcomer at all, so one of two stores seemed enough to hear. | While no node sends it the view, one unheard store makes a lapse. |
| A recorder stood still for over 90 s behind a trickling machine, in 5 of 120 seeds and now in none of 300 | The agent's first silence came after 25 s and lasted 0.1 s, but began a wait of 75 s. | That wait lasts only through the one silence. |
| A recorder that rewound across an agent's restart lost the old run, in 103 of 200 seeds and now in none (seed 3503306) | The new agent's empty first run had a guessed end before the rewind, and came first. So the hole before it seemed not to matter. | A hole before a new agent's guess reaches 4.5 s further. |
| B-frames lost their reference near a branch (seed 2001441) | A restarted agent stamped the later era on instants before the branch. They met the other machines' frames, and outputs dropped whichever came second. | The agent adds 1 ns to those instants, so its frames leave in groups of their own. |

The last was no rare chance: with genlocked cameras, `agent-restarts-as-an-era-branches` failed 20 of 24 seeds, and now none. We first had the output put the
second frame off by 1 ns. That failed 11 of the 24, since outputs with different frames in hand gave one frame two instants. The agent finds the branch by
the shift in the view's beats. A field in the view would be plainer, but this needs no change to a message.

## The tail, again

Another 120,000 seeds, and some thousands of shows with repeated blackouts, found these losses. [False reasons](whose-fault-a-gap-is.md#three-answers) and
[disorder](true-order-across-eras.md) have their own entries.

| Symptom | Cause | Now |
| --- | --- | --- |
| A drain left frames with one copy, which was then lost (16 of 60 seeds, now none) | The node went on acknowledging after its last count, while another was down. | It counts again after it has left the view. |
| An agent saved nothing, for good | Its name was granted before the second of two stores had answered, and nothing routed to that one. | A grant routes afresh. |
| A killed agent lost frames that were 2 s old | They had waited 1.2 s for the clock, and the second before spooling began only then. | That wait counts. |
| Stores refused a spool as from the future | Every disk was lost, and the cluster began at an earlier era. | The agent tells of its spool's eras. |
| A recorder passed well-timed frames | Orphans before them were dated by a later era, or the camera was taken for off air while restarted stores could grant no name. | Orphans take the earliest era, and young stores prove nothing. |
| A recorder called an only copy `lost` | Its node came back after 40 to 80 s, and the waits were 30 s and 75 s. | [It waits 2 minutes or more](when-a-recorder-stops-waiting.md). |
| Neither release nor gap | A run was known only by its agent's presence; two restarted stores answered a second apart; or the show ended in a bundle that could not be decoded. | Each is named. |

## What still fails

The aim is no failure in 20,000 seeds, and it has not been met. The latest sweeps were smaller:

| Build | Seeds | Failed |
| --- | --- | --- |
| de7aa182 | 3,000 from 7400001 | 11: nine false reasons and two splits |
| 2bf47f78, with [measured waits](whose-fault-a-gap-is.md#measuring-the-wait) | 700 from 8200001, and 1,300 from 8210001 | 2: a split, and a cluster that stayed without a conductor |
| A few commits later | 2,500 from 7700001 | 3: two false `slow_output`, of which one is since fixed, and withheld frames on a small link |

Each that is not about clocks or beats is fixed, or is among [the known issues](../docs/known-issues.md). Three seeds that withheld frames on a throttled uplink (6000130, 6001218, and 30055 of `--networks`) had one cause:
the agent's lane with the oldest frame got about 100 kB a second, while another sent newer frames or the backlog.

Two seeds took so much CPU that we suspected a storm of messages or timers. Both profiles are flat. Seed 74 takes 7 s, in lanes' packets and the allocator. In 6001146 every node is throttled to 0.8 Mbps for good, so its 12 s of heavy cameras take two simulated hours to save.
It then fails, as the checker finds a recorder's frame older than any that could still be owed. We took that for the checker's short memory, but did not confirm it.

Earlier, `framealign sim --explore 20000 --seed 97000001` at 489fbc0 failed 58, in 4,000 core-seconds. The checker
had just dropped several excuses: under the one before, 48,000 seeds failed 94.

| Seeds | Breach | What is known |
| --- | --- | --- |
| 29 | `withheld`, `frozen` | Live pictures on links with queues, loss or bursts. Not all were traced. |
| 15 | `mismarked` | 7 `slow_output`, 3 `shed`, 3 `unsynced`, 1 `late` and a missing mark |
| 11 | `split` | [Undeclared or falsely declared cameras](grouping-and-beats.md#what-is-left), in those that were traced |
| 2 | `missing`, `undecodable` | A recorder is closed behind a fault that never ends (below) |
| 1 | `incomplete` | An only copy on an unlisted node, since fixed |

At 03b151f, seeds 61000001 to 61020000 failed 47: 24 `withheld` or `frozen`, 13 `mismarked`, 7 `split`, 1 `scattered` and 2 `missing` (61011921 and 61012140). Those were not traced.

These causes were traced in the first sweep or the ones before it:

- A burst of keyframes, or what follows a machine's cut, fills a healthy output's link or finds it cold. A frame with about 100 ms to spare is missed, as `slow_output` (seeds 92029946, 95008785).
- A frame's only timely copy is on a node that is cut off just after it has said so, and the output takes the blame (92025546). A camera added just after an output's cut opens no lapse, so its frames are called `late` (95012647).
- After a restart behind a standing queue, no clock locks (92000457, 96001280).
- An output whose clock is unsure by seconds can step between a B-frame and its reference (93007190). Seed 96019949 breaks the same promise after two nodes were apart for a minute.
- A machine that has not heard of a jump stamps frames behind a recorder, which calls them `late` (96019500).
- No node may know of a camera whose first frame had not left when they all lost power. A recorder then does not wait for its paused machine (29303527).
- A store remembers 256 runs of a camera. If more pass while an output is cut off, the earliest get no gap.

One kind is a false alarm, in about 1 seed in 7,000. Every disk is full for good, or a link stays too small, and a recorder waits for frames that are still in a spool. No history is running out, so it would get them all
if the fault ended. The run closes it, and what it had not reached counts as `missing` or `undecodable` (79000161, 95008697). Moving on after 5 minutes would pass, but would give up frames that
the cluster can still get. Any rule that excused it would also excuse a recorder that is really stuck, so both are as they were.

## Planted bugs

Exploring from seed 1 at c05af9e, each patch in `tests/planted/` was caught at the seed shown.

| Patch | Seed | Caught as |
| --- | --- | --- |
| `release-without-references` | 1 | undecodable |
| `never-fetch-elsewhere` | 1 | missing |
| `unnamed-hole` | 3 | missing |
| `handover-loses-the-time` | 4 | split |
| `stale-hand-over` | 82 | overdue |
| `acknowledged-after-one-copy` | 125 | incomplete |
| `acknowledged-before-the-disk` | 125 | incomplete |
| `cursor-forgets-its-instant` | 622 | disordered |

## With fewer excuses

The checker then began to test every gap's reason, and stopped excusing `missing` frames. 62 of the next 20,000 seeds failed: 22 `mismarked`,
18 `missing`, 15 `disordered`, 5 `split`, 1 `undecodable` and 1 `incomplete`. Nearly all the `missing` and `disordered` ones that we shrank
have a new era. Three causes of `missing` have been fixed since:

| Symptom | Cause |
| --- | --- |
| A recorder dropped a camera as an era began | An unsure clock gave frames from before the drop the new era's instants. The closed window now reaches after them. |
| A live output closed before it had crossed into a new era | The next frame in hand seemed to lie after the close. |
| A live output closed while paused | It named only what had been due when it stopped. |

## Edges

Testing on real processes found about a hundred bugs that exploring had missed. It already drew four and five nodes, and adds and drops at recorders. It never ended a take: its encoders restarted under one name and tenure.
`--edges` draws takes that begin and end inside faults, GOPs of up to 600 frames, wipes of rings that have wrapped, unreadable disks, and stops of up to three hours. It also judges the time of day, and counts copies
on the disks when a node that lost its own says that it is ready.

30 of the first 1,700 seeds failed. Three kinds were the checker's own: it did not know that a drop ends a decoder, that nobody can mark a take of which no word has come, or that an output says nothing overnight.

## At scale

Nearly all exploring had used three nodes, a LAN and a delay of 1,400 ms. `--scale` draws 3 to 12 nodes, cameras of up to 250 Mbps, mixed priorities, and outputs 10 to 150 ms away on clean paths.
Half of its shows have fast encoders, delays of 40 to 200 ms and `timely_ms = 32`. A far output gets at least 40 ms plus four round trips.

At bdb0c3fd, 52 of the first 400 seeds failed. None repeated, reordered, misaligned or silently lost a frame.

| The gravest breach | At a far output | At a near one |
| --- | --- | --- |
| Timely frames withheld within 2.5 s of the output's start | 24 | 8, all at short delays |
| Withheld later | 5 | 4, all at short delays |
| A false reason, nearly always `late` | 7 | 2, both at short delays |
| A subscription began over 1 s late | 1 | 0 |
| A group came 14.7 ms early | 0 | 1 |

So the node count is not the trouble. Far outputs and short delays are, and most of all as they start. We have not traced these. The likely cause is that a new link has yet to reach the rate of heavy cameras, which the first keyframes need at once.
The draws stay behind a flag, since one failure in eight would hide new ones. They should become the default once it is near zero.

A first sweep gave 79 of 600. In 17 of those the checker called a far output's `late` false, if the frame was saved 32 ms before it was due. No news crosses such a path that fast, so that margin now adds the output's path, up to the 120 ms that it had always been.

With a random stream for each part, all eight planted bugs are still caught, by seed 231 at the latest. A ninth drops frames only at delays of 100 ms or less, and `--scale` catches it at seed 1.

## Thirteen thousand new seeds

These ran once at commit 0f2eac9.

| Flags | Failed | Seeds |
| --- | --- | --- |
| `--recordings` | 0 of 1,000 | |
| None | 14 of 10,000 | False reasons: 9100762, 9101582, 9104862, 9107573, 9108268, 9108677, 9109434. Splits: 9100510, 9103993. Withheld: 9103478, 9105561, 9107496. A saved frame called `expired`: 9100666. Nothing saved after a drain and the loss of every disk: 9102348. |
| `--edges` | 9 of 2,000 | False reasons or marks: 9200151, 9200978. Splits: 9200315, 9200526, 9205108. Five groups: 9200490. Withheld: 9205796. Saved frames called `late`: 9205450, 9205451. |
| `--racks --networks --sites` | 5 of 300 | False reasons: 9400007, 9400019, 9400259. A split: 9400018. A freeze: 9400021. |

The live outputs' false reasons among these were traced later.

| Seeds | What they were |
| --- | --- |
| 9100762, 9400259 | Guesses about an output's links, [now deleted](a-live-output-does-not-judge-its-links.md) |
| 9400007 | A cursor forgot which of its unnamed frames had come in time. |
| 9101582 | The checker's mistake. Wiped seats had no conductor for longer than it allowed, so `unsynced` was true. |
| 9200151 | The checker wanted `late` for a run whose times the output never saw. |
| 9107573, 9108268, 9108677 | Withheld frames, with true reasons. In the last, the gap begins as a clock has coasted for over a minute, and ends 2.1 s after the nodes return. |
| 9104862, 9109434, 9200978, 9400019 | They no longer failed, so their causes are unknown. |

### The splits among them

| Seed | What a trace showed |
| --- | --- |
| 9205108, 9200315 | [A new order of the beats](bugs/a-new-order-of-beats-split-exposures.md), which is fixed |
| 9103993 | One undeclared genlocked camera of 60 fps, beside two free ones. The beat follows a free one, which is an assumption. Its exposures met those of 59.94 fps by chance. |
| 9100510 | Two undeclared genlocked cameras, each alone on a machine, beside two free ones that are falsely declared genlocked. Two exposures split in the take's first 2 s. |
| `--edges` 82000270, 85001080 | [A beat followed the last camera to stop](bugs/a-beat-followed-the-last-camera-to-stop.md), which is fixed |
| `--edges` 85000597 | The only genlocked camera of 60 fps is undeclared, among three free ones, and is away for 36 s. One of those keeps the house's rate by chance, and takes the beat, which says that it is in doubt. |
| `--edges` 1054 | Five groups: a beat that followed falsely declared cameras stepped back by 1.04 ms as it settled. Declared truly, the show passes. Gliding there, as a settled beat does, would keep a true party off its tick for a second longer, so it was left. |
| 9200526, 9200490, 9400018 and `--blackouts` 55100520 | These passed before either fix, so there was nothing to trace. |

In real runs, 21 agents were restarted while their probes were dropped. 114 exposures of declared genlocked cameras left 0.5 or 2.1 ms beside their group, each within its bound, and the log named those cameras.
Those that were looked at had been captured before the clock first locked, and were timed backward at a rate that was still unknown, with bounds of 2.7 to 3.9 ms. Waiting for the rate would move that band further back and not remove it, and would delay the camera's return to air.

The complete outputs' three seeds no longer failed either, so each one's faults were run with other seeds.

| Seeds | What they were |
| --- | --- |
| 9205450, 9205451 | In both, a take begins while its agent is paused, which has been fixed. None of 60 seeds of each fails. |
| 9100666 | A backlog of 71 s meets full rings of 11 s, and overwrites frames before the output has come to them. 5 of 20 seeds fail, all with true reasons. That rings outlast a cut is an assumption. |

## Twenty-one thousand more

We drew shows evenly from 16 sets of the explorer's options, on three builds in turn. Each sweep had seeds of its own, and its finds were fixed or listed before the next.

| Build | Shows | Failed | What they were |
| --- | --- | --- | --- |
| 8c57bc14 | 4,825 | 34 (0.70%) | A silent loss at a jump of the time, five buildings that saved nothing without a conductor, six late standbys and many false reasons |
| 7be6ae09 | 3,766 | 14 (0.37%) | A silent loss at a live output, and two copies in one rack that drained |
| c928f408 | 12,480 | 58 (0.46%) | 18 with withheld frames or freezes, 12 reasons, 11 splits, 9 holds or verdicts of `finish`, 4 frames with no gap, 2 with both copies in one rack, 1 stuck camera and 1 takeover |

Of the last four frames with no gap, three were the checker's or its client's mistake. Eight shows left a hold open, and the seven that we looked at have a node that stays dead.

**What we learned.** Fixing every known seed took a third off the rate, and no more. The seeds that fail are each a different rare meeting of faults, so the list of known issues grew with the search, even as the product got better. Every failure of the last sweep that we compared was in the first build too.
The goal of 20,000 shows with no wrong answer is far off. Beats and the reasons of gaps are half of what is left, and both infer a fact from timing. They need a simpler design more than they need further cases.
