# What status remembers, and who remembers it

**Problem.** The page showed only the present, and inferred even that from silence. Tried with real encoders, it said "All is well"
while a recorder was dead, turned green ten minutes after a machine died, and called a camera that had been stopped an error. A freeze
could not be explained a minute later. A slow machine with 80 cameras made 80 lines, each advising a shorter look-ahead.

Most of these were one mistake: status guessed what a process knew. So processes now say it.

| Status used to guess | It is now told |
| --- | --- |
| Whether silence was meant | A goodbye, in the last report. The agent lists closed cameras itself, and the nodes' comparing of reports is gone. |
| A stall from buffering, by 15 s of its own margins, which `status` in a terminal never had | The least age of the camera's run. Settings delay every frame alike, so anything 300 ms above that is not the encoder's. |
| A frame's age, from the slowest good link, which a dying node made seconds long | Each camera's holders and each link's queue. The quicker holder counts. |
| Whether a process replaced another of its name | Its uptime. It replaces one process, and only one that had gone when it began. Two `serve`s with the default name had hidden each other's deaths. |
| Whose link is too small | The node says when it held a link back for more urgent traffic. |

**Where the history lives.** These were weighed on paper; only the last was built.

| Option | Against it |
| --- | --- |
| The conductor writes it, and the view carries it | The conductor's death is the event most wanted, and the view goes to every agent and output. |
| In the ring, or a file on each node | A new format to keep for ever, and it still needs merging, since a node misses its own death. |
| Every answer to a status request carries it | Each of 30 pages asks each of 30 nodes every second: 900 copies a second of up to 768 KB. |
| **Every node's page writes its own, and leaves it with its node as opaque bytes. A link's first answer carries it.** | A node with its page off keeps none. All nodes losing power loses it. |

Each page already sees the whole cluster, so no replication was needed, only a merge: two accounts with one key that overlap are one event, and each
output's count is the larger of the two. The node's loop never decodes a logbook. The same bytes carry outlines of whatever is missing and
of whatever said goodbye. The second matters because a node that a process has left keeps an old report of it, with no goodbye.

An observer that is cut off sees everything die, and would pass that on when it returns. So one that hears no majority of the seats records
only that fact, and forgets the silent as the nodes do.

**Which event a missed frame belongs to.** An output names a gap before anyone can know that a node is dead: 1 s against 2 to 3. So new gaps wait up
to 4 s for a cause. The gap's reason picks between the camera's events and the output's, a node or the cluster is blamed only when nothing nearer
fits, and what nothing explains becomes an event of its own, so no missed frame is dropped from the history.

**What made-up reports did not show.** On real processes, with 48 cameras, a node paused for 4 s left four events: that it was down, and on waking that
the conductor could not hear it, that its disk took 5 s to write, and that frames lacked copies. Those three are now left out for 5 s after a node's return. Cameras
that were aligned but had yet to send were recorded as having stopped, and blamed for every output's wait for its first keyframe. And a Python subscriber that died of
an exception said goodbye, since the interpreter forgets `sys.last_value` before it deletes what is left; an `atexit` hook now reads it.

**What is not a goodbye.** `ffmpeg | framealign ingest` sees the same end of file whether ffmpeg was stopped or crashed, and `serve` the same
broken pipe. A false alarm costs a click and a missed one costs a camera, so only a signal counts. A goodbye in the barrier's destructor was passed
over for the same reason: a recorder that exits on a full disk runs it too, and so does a Python switcher on its way out with a traceback.

**Bounds.** 420 outputs on 30 nodes have 12,600 links. Each process reports its worst eight, and past five nodes the metrics keep one series for each peer and each
node: 1,080 a figure at ten times Kestrel, where one for each reported link would be 8,160 and would come and go. A figure is held for 15 to 30 s,
since a scrape every 15 s would miss a one-second queue fourteen times in fifteen.

**`check` sends no traffic of its own.** It runs with the show connected, minutes before air, and a probe that found a link's size would fill the link. The cost
is that it sees a link that is too small, but not one that is nearly so. Its rule for loss is a model. The first allowed a round trip and 50 ms for each resend that all but one packet in a million need. That
was far too kind to long paths, where the sender also needs round trips to regain its speed, so the round trips are now a fixed seven. It was fitted to
these same measurements, and is still a fifth short in two of them. In milliseconds, as measured / first rule / now:

| Round trip | 0.1% loss | 1% | 5% |
| --- | --- | --- | --- |
| 1 ms | 40 / 52 / 57 | 40 / 103 / 107 | 250 / 205 / 207 |
| 20 ms | 120 / 90 / 190 | 120 / 160 / 240 | 200 / 300 / 340 |
| 60 ms | 400 / 170 / 470 | 500 / 280 / 520 | 800 / 500 / 620 |
| 100 ms | 800 / 250 / 750 | 800 / 400 / 800 | 1000 / 700 / 900 |

Those measurements are older than the present transport. The rule covers every cell of [the later table](../docs/networks.md#how-short-a-delay-a-path-allows), and `Lacks.TheRuleForLossAsksForNoLessThanWasMeasured` holds it to that.

**A function, not a field, in C.** `fa_subscriber_options` has four bytes of padding where a priority would fit without changing its size. A program
compiled earlier need not have zeroed them. `fa_set_priority` also lets an output rise when it goes on air.

**Ranking, and one case that is open.** A change of importance at first did nothing during a shortage, since only cameras that played could be shed. The room that they
have is now shared again. With four 8 Mbps cameras on 29.6 Mbps, the swap breaks neither of the other two, in the library or through a gateway on the client's machine.
With the client on another machine, so that its Readies share the gateway's full link, all four broke after the swap and had not recovered 45 s later. The likely cause, not
confirmed, is that each group that seems too old makes the client Watch again, and the new barrier has forgotten what was shed.

## How links are measured

| Figure | An agent's | An output's |
| --- | --- | --- |
| Round trip | As TCP measures it. Delayed acknowledgements add about 10 ms. | As TCP measures it |
| Loss | Its packets that were sent again | The node's packets that were |
| Queue | How long the node took to confirm a frame, beyond the least. Up to 40 ms is the node's batching. | How long a frame waited to leave the node |
| To spare | Its slowest live camera's margin over this link | From a live frame's arrival until it was due |

Events are timed to about a second, and a trouble of under 3 s that costs no frame may pass unseen. A stopped camera is listed for 10 more minutes.
