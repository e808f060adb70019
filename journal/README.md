# Journal

One entry for each decision: the problem, the options with their numbers, and what failed. An entry's figures and commits are those of its time. A few of those commits were rebased afterwards, and are not in the history: 0f2eac9, 1bc394a, 2bf47f78, 3380a62, 66335ba7, afa22b1f and de7aa182.
[The manual](../README.md#documentation) describes today's product.

Each file in [bugs](bugs) is one bug: who found it, how it showed, its cause, the fix, its test, what was tried and what it cost.

## Time

| Decision | What was chosen |
| --- | --- |
| [Capture time](capture-time-anchoring.md) | Encoders send anchors. A frame takes the nearest, along the slope of the last 8 s. |
| [A frame's basis](a-frames-basis.md) | Each frame says what its time rests on. One that is only assumed is decoded, and joins no group. |
| [The clock](clock-range-and-witnesses.md) | A range that every packet narrows, carried through standing queues by each direction's least delay |
| [Wrong times that no probe can show](clock-cases-that-no-probe-can-show.md) | Close each case that can be seen, and state the rest as assumptions |
| [Two hops in a cloud](two-hops-in-a-cloud.md) | Ration probes to the conductor, and move the line only as far as coasting allows |
| [Jitter or a queue](jitter-or-a-queue.md) | Put the doubt that jitter leaves into the bound, and refuse only what looks like a one-way queue |
| [Busy hosts](clocks-on-busy-hosts.md) | Certify any hard bound that fits a window, and let needy clocks share the conductor's spare answers |
| [House time](house-time.md) | A reference only takes the path out of each round trip, and agents serve NTP |
| [A reference and the median](a-reference-outranks-the-median.md) | While any node has a reference, only references set the time of day |
| [Capture time from the stream](capture-time-from-the-stream.md) | Blame an encoder's clock only for a step that its arrivals did not share, or a steady trend |
| [Crystals](crystals.md) | Measure each node's own clock, so that handovers do not add up their doubts |
| [Elections](elections-off-the-frame-path.md) | A lease with no disk, and a conductor that decides nothing about any frame |
| [Blank disks](a-blank-disk-does-not-vote.md) | They vote once a majority has admitted them, or while every seat is present |
| [Lost disks](an-empty-disk-is-not-a-new-cluster.md) | A keepsake beside each node's key, a random id for each history, and agents that disown a reused era |
| [Who may found a cluster](who-may-found-a-cluster.md) | Seats with no memory may only until their keys hear that it has begun, and for a day at most |
| [Handovers](eras-and-handovers.md) | Continue the time with an announced allowance, and branch when that grows too large |
| [Order across eras](true-order-across-eras.md) | Change era by capture time, after a notice, and let clocks measure the skip |
| [False `unsynced` gaps](bugs/false-unsynced.md) | Refuse an era that jumps back, and count each jump once |
| [Beats](grouping-and-beats.md) | Segments of ticks, published ahead, from which every agent computes the same integer |
| [A few genlocked cameras](a-few-genlocked-cameras.md) | The other families' house signal picks them out |
| [Declared genlock](declared-genlock.md) | Encoders say it. A declaration chooses among windows, and never widens one. |

## Saving

| Decision | What was chosen |
| --- | --- |
| [Camera names](camera-names.md) | The stores grant them, not the conductor |
| [What an agent sends next](what-an-agent-sends-next.md) | One sender, by deadline; on a small uplink one copy, which a store relays |
| [The spool](the-agents-spool.md) | Frames go to the agent's disk only once they have waited 1 s |
| [Agents say what exists](agents-say-what-exists.md) | Each agent is the only author of its manifest, and no timer closes it |
| [Saving needs no name](off-air-runs.md) | A frame is numbered once, and is saved off air if another agent has the name |
| [Deleting the old recording path](deleting-the-old-recording-path.md) | Live outputs and the name lease go by the catalog too; what went, what stayed, and the counts |
| [The ring's format](ring-format.md) | Segments of indexed batches, so that recovery reads no payloads, and a node writes while it reads them |
| [A long history](chapters.md) | Chapters of segments have digests, and their index is read only when it is needed |
| [A disk that falls behind](a-disk-that-falls-behind.md) | Keep it busy and the heap warm; saving in the order of capture stops a recorder's loss |
| [Rings that grow](rings-that-grow.md) | They grow to hold 2 minutes, with no setting |
| [Holds](holds-and-a-full-disk.md) | A ring grows to keep what a recording lacks. On a full disk, repair and old backlogs wait, and then the oldest frames go. |
| [Rings that refuse](rings-that-refuse.md) | They save in order, keep a reserve for what the slowest recorder needs next, and reuse spent segments out of turn |
| [Proof of an end](proof-of-an-end.md) | A hold passes on only when its author was seen to end. Silence and a name prove nothing. |
| [Holds for marks](holds-for-marks.md) | One for each key, whose frames are copied only to rings that can grow |
| [Edits take turns](edits-take-turns.md) | Paxos in the gateway, over records of the catalog, so that no operator's edit replaces another's unseen |
| [A complete output's hold](a-complete-outputs-hold.md) | It ends with a close, or with the death of a process that kept no cursor, and never by a timer |
| [A complete output's reasons](a-complete-outputs-reasons.md) | No reason by a neighbour's header, by a slow answer or by one short fetch |
| [What a complete output waits for](what-a-complete-output-waits-for.md) | Stalled encoders, holes that it leaves behind, and when it must hurry |
| [Recorders that never stand still](recorders-that-never-stand-still.md) | A share of the cores, the oldest frame first, and one missed poll; and the waits that cannot go |
| [A clone, or a reboot](a-clone-or-a-reboot.md) | Only bare metal can prove its own reboot |
| [What a show's recordings are owed](debts-of-a-show.md) | The gateway amends holds from facts, and a safe `finish` leaves a seal |
| [`finish`](finish-needs-evidence.md) | A function of manifests and holds, with no memory to expire |
| [Status that missed a recorder's loss](status-that-missed-a-recorders-loss.md) | Judge a recorder by its pace, and count from zero for a young one |
| [What counts as a copy](what-counts-as-a-copy.md) | Only what was just seen on a disk of another identity |
| [After a node's death](no-resend-after-a-failure.md) | Stores repair at a pace, and agents do not send acknowledged frames again |
| [Repair](repair-in-disk-order.md) | In the order of the disk, with large reads |
| [Repair at full speed](repair-at-full-speed.md) | No fixed rate, what recordings lack goes first, and an estimate of the time left |
| [A retired node's seat](seats-of-retired-nodes.md) | It passes to an heir |
| [Two networks](two-networks.md) | Live links come in twins, so that no frame waits for a timer, and other links call again by the other network |
| [A standby source](a-standby-source.md) | Its agent takes the name at a keyframe, once the stores say that the first is silent |
| [Beside nodes of protocol 2](clients-beside-nodes-of-protocol-2.md) | A standby is only a spare, and hot cameras come from their holders |
| [Site relays](site-relays.md) | A store's live side, fed as an output is. One of a pair pulls, and the other copies it. |
| [Racks](racks.md) | Domains take turns in the ranking, and two copies are as far apart as the working nodes allow |
| [Two buildings](two-buildings.md) | An arbiter that the ranking leaves out, and clocks that take a declared line out of each round trip |
| [Seats that pass on](seats-that-pass-on.md) | A silent seat is made vacant and then filled, and a working one names its own heir |

## Delivering

| Decision | What was chosen |
| --- | --- |
| [The ledger reader](a-ledger-reader.md) | Recordings ask what exists and fetch it by position, and a complete output has one timer |
| [The barrier](watermark-and-barrier.md) | A camera's log is its own watermark, and live and complete outputs share one logic |
| [Where groups are assembled](where-groups-are-assembled.md) | In the library |
| [One way to deliver](one-way-to-deliver.md) | A gateway that uses the library, in place of barriers in nodes |
| [Hiding a dead node](hiding-a-dead-node.md) | One holder sends, the other gives notice, and the output fetches what does not come |
| [TCP or datagrams](tcp-or-datagrams.md) | TCP. SRT took seven times the CPU, and collapsed on a full link. |
| [Driving TCP](tcp-for-a-show.md) | Send each frame as soon as a store has it, over BBR that is restarted and capped |
| [The lane's sockets](lane-sockets.md) | A connected UDP socket for each lane, at the node's usual port |
| [Late references](late-references.md) | A frame that just misses its group is decoded, not shown, so a miss costs one picture |
| [Failover at one frame's delay](failover-at-one-frame.md) | Both holders send where there is room, the grace follows the jitter, and each long turn is ended by its cause |
| [One frame on a LAN](one-frame-on-a-lan.md) | The only large wait left is `ingest`'s hold, which stays the default |
| [Slewed clocks](bugs/a-clock-was-outside-its-bound-after-a-handover.md#a-second-cause-slews) | Stated bounds allow for a sudden change of 100 ppm |
| [A spare connection](a-spare-connection.md) | A near, lossy link moves to a second connection while the first waits for its timer |
| [Far and lossy at once](far-and-lossy.md) | Trust the kernel's counts only once they are traced; warm links early; pace those that overflow |
| [Joining over a cold link](joining-over-a-cold-link.md) | A camera begins 12 round trips later, and a gateway pads its first heartbeats |
| [The live lane](the-live-lane.md) | An ordered stream over our own packets replaces TCP for live frames, and the five decisions above with it |
| [Time to stand in](time-to-stand-in.md) | On a lossy path, a store sends parity once another would lack the time to send the frame again |
| [Lanes that share a link](lanes-that-share-a-link.md) | An output tells each store what the others bring, and paces its machine's recorders |
| [Shortages](shortages.md) | The node schedules its wire, the output sheds whole cameras by what it measures, and padding finds room again |
| [Shedding](shedding-by-trials.md) | An output measures its links while they are kept full, and sets the pace of each |
| [Full links](full-links.md) | Pass over a full link only for one with room, or second copies keep every queue full |
| [A queue behind a switch](a-queue-behind-a-switch.md) | A node calls its wire full when most of its links wait for acknowledgements, and recorders always get a trickle. |
| [One link is not the wire](one-link-is-not-the-wire.md) | An agent goes by the queue that stands, and a node believes far links only when near ones agree |
| [Links that collapse](links-that-collapse.md) | Cameras leave with the square of the queue, and a link that stays overrun asks for a lead |
| [Limits of a gateway](limits-of-a-gateway.md) | In a crowd, idle clients get no links, and the oldest absent names get a gap |
| [Failover on lossy paths](lossy-paths.md) | A second connection for live outputs, and cameras leave a queued link early |
| [Spreading load](spreading-load.md) | Outputs move cameras by chance to quieter holders, and hot cameras get mirrors |
| [A small link and a slow node](a-small-link-and-a-slow-node.md) | A link that brings more with no queue shows that the narrow place is not shared, and a lane heeds a steep fall at once |
| [Whose fault a gap is](whose-fault-a-gap-is.md) | Stores say how old each frame was on arrival, and blame needs a fact |
| [No blame for links](a-live-output-does-not-judge-its-links.md) | `slow_output` is only for a program that was not taking groups. What links cost is `missed`. |
| [When input may not gather](when-input-may-not-gather.md) | Not at a short delay, nor in the middle of a large frame |
| [Far outputs and cold links](far-outputs-and-cold-links.md) | Keep a link at speed while a camera awaits its keyframe |
| [Needless resends are no loss](needless-resends-are-no-loss.md) | Leave out the packets that the receiver got twice |
| [Silence needs proof](silence-needs-proof.md) | Name frames in gaps until something proves them outside the subscription |
| [When a recorder stops waiting](when-a-recorder-stops-waiting.md) | By the agent's word on what is still to come, and by the history |
| [A client that stalls](a-client-that-stalls.md) | Keep only its cursor, as a failover does |
| [Libraries](one-c-interface.md) | One C interface, under C++ and Python too |

## Encoders and files

| Decision | What was chosen |
| --- | --- |
| [Mixed rates in a project](mixed-rates-in-a-project.md) | A recording notes where a slow camera's timecodes are half a frame off |
| [An archive of packs](an-archive-of-packs.md) | One pack a second under a tree of indexes, which readers ask as they ask a node |
| [Sources that only an archive knows](sources-that-only-an-archive-knows.md) | Their missing frames are `unavailable`, and not `lost` |
| [One recorder](one-recorder.md) | It writes to a folder, and a thread that only reads that copies the archive to S3 |
| [Plain files in place](plain-files-in-place.md) | Append a full header, then switch to it in one sector; projects go by the files' timecodes |
| [A fair-play delay](a-fair-play-delay.md) | A paced complete output, and keys that only the servers of the past accept |
| [Ordinary streams](ordinary-streams.md) | libav demuxes and parses, under our own transport, framing and timing |
| [Stock encoders' stamps](pacing-stock-stamps.md) | A stamp can be late but never early, so take the sooner of it and one period after the last frame |
| [One port for many readers](one-port-for-many-readers.md) | Several libsrt listeners share a UDP port, and a reader's passphrase comes from its key |
| [What libsrt lets in](what-libsrt-lets-in.md) | Refuse its old handshake, and filter its port in the kernel |
| [What silence ends](what-silence-ends.md) | Only the hold on a camera's name. The timeline and the GOP go on. |
| [What `ingest` cannot decide](what-ingest-cannot-decide.md) | A safe default and a true label for each pair of twins |
| [RTSP and FLV](reading-rtsp-and-flv-ourselves.md) | Our own readers, since libavformat hides too much |
| [Cutting without decoding](cutting-without-decoding.md) | At the new camera's keyframe, without the old one's bundle that reaches past it |
| [Tests on a busy machine](tests-on-a-busy-machine.md) | Made-up cameras run in real time, and tests claim their ports |
| [Recordings](files-that-survive-a-kill.md) | Fragmented MP4 that a restarted recorder appends to |
| [One moment in every era](one-moment-in-every-era.md) | Each clock lists the jumps that it saw, and a recording's start and end are put into each run's own time |
| [`record`](record-as-a-copier.md) | A copier that waits for nothing, and a renderer. A file never passes a hole that may still be filled. |
| [In step inside a switcher](in-step-inside-a-switcher.md) | One output for all of OBS's or a pipeline's sources, and one choice of group at each tick |
| [A rough clock on air](a-rough-clock-on-air.md) | An output that asks places its own copy of such a frame, beside the groups |

## Operating

| Decision | What was chosen |
| --- | --- |
| [One show file](one-show-file.md) | Its keys are the commands' options. Agents and gateways run those as children, and a trim glides. |
| [Keys](keys-derived-from-one-secret.md) | Derived from one secret, so nodes hold no table. Revocations gossip. |
| [Keys that cannot make keys](keys-that-cannot-make-keys.md) | A short signed voucher for each key, which TLS, datagrams and passwords all carry |
| [Revoking a node](revoking-a-node.md) | A node names its key to whoever dials it |
| [Safe defaults](safe-without-a-setting.md) | TLS for the status page, and only one's own user without keys |
| [The status page](status-as-a-client.md) | A client of every node, even inside one |
| [What status remembers](what-status-remembers.md) | Processes say goodbye, and every node's page keeps the history |
| [Events come from what outputs lacked](events-come-from-what-outputs-lacked.md) | Outputs and recorders report each freeze, with its times |
| [More than three nodes](what-held-only-for-three-nodes.md) | Agents look past draining stores, and status goes by each node's own figures |
| [A pair of routers](a-pair-of-routers.md) | One record says what every later slot shows, so either router can join late |
| [Replay channels](replay-channels.md) | A deck encodes replays on the live beat, from tapes that are loaded a second at a time |
| [Marks and the API](marks-in-the-catalog.md) | Records in the catalog, for which nodes hold frames |
| [The multiview](a-multiview-from-reels.md) | Browsers read shared reels, and the page keeps the clock |
| [HTTP](http-without-a-server-library.md) | A parser, not a server library |
| [CPU](cpu-for-a-show.md) | Let input gather, read in large blocks, and pass payloads by reference |
| [What a link costs a node](what-a-link-costs.md) | A crowded node makes fewer rounds, receipts and reports, and a small show keeps its quick ones |
| [What a lane costs](what-a-lane-costs.md) | Fewer packets and reports, and all its sockets' work on other threads |
| [Cheap encryption](cheap-encryption.md) | Keep each link's own keys, with a faster cipher and no copies, and do not encrypt a frame once for all |
| [Threads](threads-for-large-shows.md) | Logic keeps one thread, and hands large writes to others |
| [A node short of CPU](a-node-short-of-cpu.md) | Keep the loop for logic, and share each turn's writing so that a short CPU looks like a full wire |
| [A node's other cores](a-nodes-other-cores.md) | One store, with every socket's work on any core, in place of shards |
| [What a frame costs](a-frames-cost.md) | One store whose cache misses overlap, with its batches laid out on the disk's thread, again in place of shards |
| [Overload](overload-is-a-slope.md) | The node itself puts work off, and then leaves streams out by priority |
| [Finals day on an idle machine](finals-day-on-an-idle-machine.md) | Old and new builds are judged from their records alone, and three of four large shows still fail |
| [Finals day on separate machines](finals-day-on-separate-machines.md) | Where the time goes: packets on one loop, and not bytes |
| [What an overloaded node gives up](what-an-overloaded-node-gives-up.md) | Saving before cameras, by the agents' word, and cameras only when frames would be late |
| [What a node needs](what-a-node-needs.md) | Six costs, fitted to ten loads. Links still make a large cluster dearer. |
| [A node's memory](a-nodes-memory.md) | Frames are cut from shared blocks, and the show bounds their total |
| [The manual](a-manual-for-a-crew.md) | One page each for figures, assumptions and terms, and examples that were run from the packages |

## Releases

| Decision | What was chosen |
| --- | --- |
| [Protocol 2](protocol-2.md) | A length on every nested struct between peers, and the old layout for files and other programs |
| [Upgrading on air](upgrading-on-air.md) | One command ends an upgrade, and encoders keep frames through an agent's restart |
| [What earlier releases stored](what-earlier-releases-stored.md) | Each release's own programs store a show and crash, and this build must give every frame |
| [Protocol 3](protocol-3.md) | The released fields stay first, links use the newest version at once, and only what is stored waits for the commit |

## Testing

| Decision | What was chosen |
| --- | --- |
| [The checker](checking-without-trusting-the-product.md) | It sees only what clients sent and got, and the faults |
| [The checker's excuses](the-checkers-excuses.md) | Take out those that outlived their bugs, and narrow the rest to the time of their fault |
| [A second checker](a-second-checker-from-the-protocol-page.md) | Python, written from the protocol page alone |
| [New promises from outside](new-promises-checked-from-outside.md) | Judge standbys by exposures, `record` by its bytes, and a line by its router |
| [An outside record](an-outside-record.md) | A model that wrote none of the code checks what clients sent and got, through faults of nodes, networks and buildings |
| [The simulator](simulator.md) | The shipped logic in virtual time, with stand-in payloads |
| [Random streams](a-random-stream-for-each-part.md) | One for each process, link and disk, so that a fix moves no other test's draws |
| [The plain rule](the-plain-rule.md) | Recordings are checked by one rule with two excuses, and `record` and `finish` run in the simulator |
| [The real recorder in virtual time](the-real-recorder-in-virtual-time.md) | `record` and a show's gateway run as shipped, on fibers and a simulated disk, while the show file is edited |
| [Verdicts that judged nothing](verdicts-that-judged-nothing.md) | A scenario sets the margin, no timely frame is a failure, and arrivals are counted with no excuses |
| [Checks that were loosened](checks-that-were-loosened.md) | Of twenty changed checks, three were wrong before, and seventeen are still weaker |
| [Faults without root](faults-without-root.md) | A layer above the sockets, steered through shared memory |
| [Links that tell the truth](links-that-tell-the-truth.md) | Real packets in drills, and a model of Linux's TCP in the simulator |
| [CI's time](ci-time.md) | One cache for every folder, a core for each test in virtual time, cores of its own for each in real time, and Clang for the sanitizers |
| [Drills across machines](a-reference-clock-for-separate-machines.md) | Shares with no leader, which measure a reference clock apart from the product |

## Records, and designs that are gone

| Entry | What it holds |
| --- | --- |
| [What the cures cost](what-the-cures-cost.md) | The lines, states and durations that ending losses and wrong answers took, and what new seeds found then |
| [Work that was set aside](work-that-was-set-aside.md) | Fix the known bugs first, and then bring it back in one merge |
| [The fixes of each release](fixes-of-each-release.md) | Every fix up to e21027e4, and what it cost |
| [What exploring found](what-exploring-found.md) | The bugs, and the seeds that still fail |
| [Frames that no gap named](frames-that-no-gap-named.md) | A run's start never passes an owed frame, and a run that vanishes is named |
| [B-frames without their reference](b-frames-without-their-reference.md) | A bundle that has begun is finished first, and patience runs while any member serves |
| [A long day](a-long-day.md) | An hour with 84 faults kept every frame. The catalog and its readers grow with the takes. |
| [Each interface, timed](each-interface-timed.md) | No time grows much with the show. A new reader of the router waits longest. |
| [Three releases compared](three-releases-compared.md) | One rule judges each from its records |
| [The first version, the last release and this one](first-last-and-latest-compared.md) | On uneven cameras: a larger show, a lower delay, the same freeze, and recorders that still pause in large shows |
| [Goals met and missed](goals-met-and-missed.md) | Where the product stands against each goal, and what was not tried |
| [One day of changes, compared](one-day-of-changes-compared.md) | Old and new at full size: fewer live frames are withheld, saving is later, and no large show holds every time |
| [Ten times, on real machines](ten-times-on-real-machines.md) | What loopback and the simulator had not shown |
| [Excuses taken out](excuses-taken-out.md) | Which excuses the checkers lost, and what that showed |
| [Withheld frames that stay](withheld-frames-that-stay.md) | Traces of open bugs, and the attempts that failed |
| [A long absence wastes part of a ring](a-long-absence-wastes-part-of-a-ring.md) | An open bug |
| [A dead member fails `check`](a-dead-member-fails-check.md) | Why that is meant |
| [Clock figures](clock-figures.md) | Every condition of the clock study, and whole clusters |
| [Figures from before the deadline scheduler](figures-before-the-deadline-scheduler.md) | Failover, size and CPU with CUBIC and a lead of 750 ms |
| [Moving a plain client](moving-a-plain-client.md) | Trunks, standbys and referrals between nodes, which the gateway replaced |
| [Sending frames ahead](sending-frames-ahead.md) | Early frames for plain clients, which it replaced too |

## The code of designs that lost

Each commit is in the history, and has that design working. `git show COMMIT:PATH` prints a file of it.

| Design | Lost to | Commit | Start at |
| --- | --- | --- | --- |
| A plain minimum-delay filter as the clock | [A range that every packet narrows](clock-range-and-witnesses.md) | d32ec025 | `src/clock/estimator.cpp` |
| Links over libsrt | [TCP](tcp-or-datagrams.md) | 71ba8818 | `git show 71ba8818` |
| Barriers in nodes, with [trunks](moving-a-plain-client.md) and [early frames](sending-frames-ahead.md) | [The gateway](one-way-to-deliver.md) | a24ad506 | `src/node/server/routes.cpp`, `early_sender.cpp` |
| Our own demuxing and retiming of MPEG-TS and RTP | [libav's parsers](ordinary-streams.md) | 2718294a | `src/media/in/retimer.cpp` |
| `record` and `clip` as users of the barrier | [A copier](record-as-a-copier.md) | d21f978b | `src/media/out/camera_scout.cpp` |
| Complete outputs in the barrier | [The ledger reader](a-ledger-reader.md) | e1d39978 | `src/playout/barrier/complete_schedule.cpp` |
| The stores' roll of agents | [Manifests](deleting-the-old-recording-path.md) | 9e69d625 | `src/node/store/agent_roll.cpp` |
| Keys that every node could derive | [Signed vouchers](keys-that-cannot-make-keys.md) | 272142c | `src/platform/access/keys.cpp` |
| Live frames by [paced TCP](tcp-for-a-show.md), with [spare connections](a-spare-connection.md) | [The lane](the-live-lane.md) | e21027e4 | `src/base/core/pacing_ceiling.cpp`, `src/playout/barrier/supply/connection_sets.cpp` |
| A recorder that wrote straight to S3 | [One recorder](one-recorder.md) | c2175ba2 | `src/media/out/record/patient_store.cpp` |
