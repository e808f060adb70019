# A second checker, from the protocol page alone

## The problem

Drills and simulations share the product's codec, its output library and one checker. A mistake in the protocol page, or
in a path that the library never takes, passes all of them. So `tests/conformance` was written in Python from the docs, without
reading `src/`.

## What it found

Most findings were on the plain client's path, which the library does not take.

| Found | How it showed |
| --- | --- |
| A plain client that obeyed the age limit could freeze for good | After a resume, the node's first group had a shelf life of about -0.1 ms. The client discarded it, asked again and got the same, 370 times in 12 s. Another froze for 51 s. |
| With keys, a new barrier reported `blind` before its own links were up | The page says to move on `blind`, so a client hopped some 20 times after one failure. Without keys it never showed. |
| Lookup missed a saved frame in a store with part of its bundle | About one frame in 3,600 read back from one disk, while two listed it. |
| After a power loss, groups went from era 2 back to era 1 | Twice within 50 ms. |
| `watch --cursor` waited for the disk at every group | It alone had `slow_output` gaps with no fault. As a recorder it fell 35 s behind. |
| A beat left its 28 genlocked cameras | It ran 2,800 ppm fast for 1.8 s, and one exposure left in four groups. |
| A live output that was away as a camera closed never named its last frames | 6,499 frames of a 12 s show were neither released nor in a gap. An overloaded run hit it by chance, and the part `ending` now aims at it. |
| With keys, a plain client's failover does not fit in 100 ms | In 12 of 12, with no node short of a core, the client took 59 to 66 ms and the new node 41 to 76 ms more. |
| The page did not describe keys | No outside client could have reached a cluster beyond loopback. |

## Which excuses stand

The checker had been eased several times after failures, by its own writer. A second reading held each excuse against the promises.

| Excuse | Verdict |
| --- | --- |
| A plain client took over 90 ms to reach another node | Removed. That time is the page's own silence rule and the node's handshake, and the design excuses only the output's link or process. It excused just the slowest failovers: the worse the product did, the less was checked. |
| A frame that a stopping agent never acknowledged, if a recorder got it | Replaced. A recorder can read a frame that is on no disk. The agent's exit now stands for the acknowledgement, so two disks must hold it. |
| Any frame of a machine, until 5 s after its fault | Narrowed. An acknowledgement 100 ms before due proves that the frame reached a node. |
| Everything, while two nodes are down | Narrowed. We promise that the show goes on, so a node that has been alone for 3 s must release timely frames, and acknowledge none. |
| A plain client's lost reference, while two nodes are down | Narrowed to while it moves. In capture order nothing can prevent that; with `decode_order` nothing excuses it. |
| Frames near a new era, whose instants the checker had to guess | Made moot. A recorder with `keep_unaligned` now sees every saved frame's header in those parts. |
| A subscription is judged by instants; a freeze ends when its camera is dropped; a group is due by its instant | Kept. Each is the definition. |

A check that finds nothing to judge used to pass in silence, as a run across machines did in which no plain client happened to move.
A part now names the checks that it aims at, and fails if one stays idle.

## What the wider suite found

Options, limits and a lone node had been tested only with the product's own code. Four new parts and a check of gaps' reasons found
these, most on their first run.

| Found | How it showed |
| --- | --- |
| A run that wholly expired while a recorder was away was never named | 593 acknowledged frames were neither released nor in a gap. It takes a short history and an encoder restart together. |
| A gap's estimated start could miss a subscription's first frame | One frame in four million. |
| A damaged record hid its repaired copy after a restart | 2 of about 3,600 sampled frames were listed by two nodes and readable from one. The same seed had passed before. |
| One gap covered frames with different fates | Acknowledged frames were called `agent_overflow`, and a paused output called punctual cameras `late`. |
| A complete plain client stayed on a node that had lost its peers | It got no group for as long as the cut lasted, while its heartbeats were answered. |
| A lone node called a newly added camera blind | The client tried both dead nodes, and lost 0.4 s of every camera. |
| An agent read only 240 Mbps from a blocking socket | A machine fell 5 s behind in 20 s. The checker had timed frames from when their write returned, so it called them late and excused them. Only an unrelated miss led to it. |
| A new era at `promote` cost up to 7 s of picture | It was meant to make a wrongful promotion safe. The check was left as it was. |
| A node that fell behind while still talking was never left | On separate machines, 172 frames expired at plain clients a few seconds after another node's return. No rule on the page covered it. |
| A lone genlocked 50 fps camera lost its beat to two free-running ones | 44 exposures split. Exposures are phased by the machine's uptime, so a seed does not repeat this. |

A client that moves only after 40 ms of silence lost frames at a throttled node in 2 of 7 runs, since bytes came first and silence after.
The page's rule became 30 ms, and most clients followed it, which hid whether older ones still hold elsewhere. Those clients are back at
40 ms, with newer ones beside them. `links` has none, as the changelog disclaims that case, and `peers` gives them its other faults.

## What new seeds still found

Two whole runs with new seeds held. The next runs each missed something, so two clean runs are weak evidence.

| Found | How it showed | Outcome |
| --- | --- | --- |
| A camera that was added again for an instant picture, just after a new era, had frames named twice | 8 frames, in `across` on one machine with seed 717006. Only that part gives such a client a blackout. | The fix for a like case (adfaea5) covers it. That seed then held, which proved little, since it does not repeat when the era begins. A simulated test does, and fails without the fix. |
| An agent that gathers input for 10 ms held up a blocking encoder | Seed 631210 drew a camera of 250 Mbps at 120 fps, and each of its frames waited out the gather. Another camera's burst on that socket then waited 358 ms, against a limit of 200. | Fixed in the agent: 105 ms on that seed. |
| Plain clients with one link lose frames on separate machines | 106 frames, and one freeze of 2,085 ms. The page's rule for a node that falls behind was meant to end this. One client followed it, and its move took all of the 90 ms that a group may be late. | See the next section. |

A plain client that swapped half its cameras every 2 s through a blackout found nothing in two runs after the first of those fixes, and was not
kept. It did show that a camera added during an outage gets `unsynced` gaps for frames captured up to 35 s before. The checker
judges only frames inside a subscription.

## Across machines

The first record could not say whether the node, the network or the client had been slow. Three ways to tell were weighed.

| Way | Verdict |
| --- | --- |
| R + `waited` against the seal's arrival | It adds the Ready's trip, half a second earlier, to the group's. |
| The kernel's receive timestamp | On a stream it dates the last packet of a read, so a stalled client would blame the network. Not built. |
| The last time that the client saw its socket empty | Kept. It is right to the client's 2 ms turn, and errs toward blaming the client. |

Then `across` went back from 60 to 100 Mbps, with the same nine faults and a power loss of all in each run.

| Seed, commit | Paths | What the record showed | Outcome |
| --- | --- | --- | --- |
| 836004, 4d4faaf | Not measured | The fifth handover in 48 s used up the allowance and began an era 10 s ahead. Every live output froze, for up to 5.1 s. One machine had never shown it, as its round trips leave no doubt. | Such an era now branches. `handovers` puts 1.2 ms between nodes, and failed at every fifth handover before the fix. |
| The same run | | Plain clients lost 190 to 470 frames each. The way had the largest share in 89% of 12,914 late groups, and the client in 7. All clients of a node shared one delay of 20 to 160 ms, so its path was full. Moving for lateness made it worse, and a lead absorbed none of it. | The page changed: leave a late node only for a quick one, and hold a group by the quickest seal. |
| 836004, 909465b | 1.8 to 1.9 Gbps | Clients with one link lost 257 frames, and one froze for 2,204 ms. Each time one connection stalled while its neighbours did not. Two clients then spent 200 ms dialling a node that had been paused 0.3 s before. | The page changed: dial a second node after 15 ms. |
| 397097, 11a3cd4 | 2.0 to 2.2 Gbps | Every check held. | One clean run proved little. |
| 537434 and 836004, 4531ef5 | 2.0 Gbps | Clients with one link lost 124 and 103 frames, each time in a move for silence from a node that was up. | Open. One idea is to keep the silent link until the new one has sent a group. |

The first rule for holding, R + `waited` + `due` - `sent`, handed groups over up to 10 ms early after a move to a busy node, which read the Readies late.

## Mistaken promotions and full rings

| Found | How it showed |
| --- | --- |
| A conductor that heard of a promotion began an era 10 s ahead | `halves`, on its first run |
| B-frames went out whose reference lay in the other half's era | 172 at libraries, and after that fix 54 at plain clients as the halves met |
| A lone genlocked 50 fps camera left the house signal beside three free-running 25s | 101 exposures split in `full` with seed 12 |

`full` first kept a node away for 12 s, and passed on the code from before the ring's fix too. A survivor's own frames run out only some 20 s after the
loss. With 26 s, the old code names 56 frames `expired` too soon, and the new code none.

Three checks were changed after they had failed, since they asked for more than is promised.

| Check | Now | What keeps it strict |
| --- | --- | --- |
| One node's fault begins no era | The fourth in 81 s may | Instants may no longer jump at any era but a blackout's, and no loss is excused. |
| Eras never fall | They may take turns while two halves conduct | Instants must still rise, on one line. |
| A split is one node's fault | Its two machines lose two nodes | Every output is still owed the larger half's frames until the promotion. |

A second reading narrowed all three. A fourth check, that a mistaken `promote` succeeds, was dropped when it failed: a node may notice the mistake and step down.

## Telling a busy machine from a fault

| Tried | Result |
| --- | --- |
| `nice -10` for the whole run | No use. The kernel shares cores by session, so some 30 processes got one share. Nodes waited for a core for 66 to 69 s of a 76 s run, at a load average near 70. |
| A session for each process | 8 to 10 s on the same plan, at a higher load average. Kept. |
| Wider limits on a busy machine | Not built: they would be wider on a quiet one too. |
| Each process's wait for a core, from `/proc/PID/schedstat`, as a pause of that process | Kept. It excuses just what a real pause would, so one starved node excuses nothing. Blocking on a disk is not counted, which is how the cursor's writes were caught. |

The price is that a starved run proves less. The verdict therefore judges the record without starvation first, and prints
how many misses only starvation explains.

## Wrong guesses in the checker

- It placed a subscription's ends by true time. A new era moves instants by 10 s, so 139 frames that were outside
  looked missing. Frames are now placed by their own instants, which also removed a margin of 9 ms at each end.
- It started a new reader with each restart of `watch`, and so timed Python's start as a frame's age: 1,614 ms.
- It waited for every output's first group before capture. A recorder waits 75 s for open cameras with no frames, so each
  run took 75 s longer.
- It first gave namespaces routed loopback addresses, to do without keys. That hid the `blind` fault above.
- It ended an output's own fault at capture plus delay. A group is due by its instant and then travels, so a pause that began 1 ms
  later was blamed on the product. For a recorder, which has no delay, that window was empty.
- It wanted a late mark for a frame 1.7 ms before its camera was dropped, though no group was left to carry one.
- It ended an output's excuse 4 ms after a frame was due, though a group is fit to use for about 90 ms. A node was silent for 28 ms, a planned
  pause then stopped its client, and 7 frames counted as withheld, with a freeze of 35 s. Widening every output's excuse by 90 ms would also
  have covered groups that came without their frames, and starvation. So only a group that had yet to come is excused, and only by a planned fault.

## Spools, lossy paths and shortages

We added promises about ordinary networks, small links and frames that wait. Each got a part with real packets. This kernel has no
netem, so the delay line, which already carried packets between two tunnels, also drops them. That needs no further package, and no offload can merge packets.
The three network parts were first run on the code from before the scheduler, to see that they could fail.

| Part | Before the scheduler | With it, on its first run |
| --- | --- | --- |
| `lossy` | 21,507 timely frames withheld, and 3,377 never saved | 1 of 142,502 withheld |
| `replays` | 1,645 withheld | 18 |
| `narrow` | 2,530 of the most important cameras' frames withheld | 255. It shed in the right order, but kept 92% of the wire, so no camera played unbroken. |

Those two columns are of different seeds. The same runs found these:

| Found | How it showed |
| --- | --- |
| A camera that was dropped during its machine's cut lost two runs in silence | Its encoder restarted twice in the cut, and its agent died. The new agent's run came before the spool's, and closed the subscription. 318 saved frames had no gap. |
| A live output that resumed in a new era called the old one's aligned frames `unsynced` | `upgrade`, which stops outputs before the nodes. The other checker had an excuse for just this. |
| An output 100 ms away marked a camera that buffers 2 s late in only 14% of its groups | `lossy`. It also blamed itself for such frames. |
| Two cameras of a distant machine reached no store for 0.7 s, just after a muted node came back | `overlap`, at outputs with a delay of 500 ms |

Each excuse was held against the promises once more.

| Excuse | Verdict |
| --- | --- |
| Any cut of a machine or output, until 2 or 5 s after | Narrowed. One of up to 500 ms adds only its own time to a frame's margin. |
| A cut-off machine's `unsynced` gaps and splits | Removed, but for a distant machine or a restarted agent. A cut of 60 s gave none, so it had only hidden what might. |
| An agent's unacknowledged frames of its last 3 s | Narrowed to 1.5 s. Older ones had been breaches, wrongly: the next agent saves them, but has no way to tell the encoder. They must now be on two disks and reach a recorder. |
| A gateway's fault, for 2 s | Kept, since a gateway is its client's own process. It had covered the other gateway's clients too. |
| Two nodes that wait for a core at once | Narrowed to the time that they waited. Waits of 90 ms had excused 1.4 s of frames, and hid 45 of `overlap`'s 53. |
| Any fault of an output since it asked for a camera | Narrowed to the last 2 s. One pause had excused a camera that was never added. |
| Eight groups a period at 24 to 30 fps | Kept. Four windows of 8.3 ms cannot cover such a period. |

The table of promises is from the next whole run, with seed 284517. It added two false reasons. An output that had restarted twice
during a machine's cut blamed itself for the 23 s between. And healthy outputs blamed themselves for 58 frames that were due just after a cut ended.
