# Recordings ask what exists, and fetch it by position

## The problem

A complete output followed each camera's log through the barrier, and had to decide from silence that nothing more would come.
A dead machine and a cut-off one are equally silent, so `GiveUpPolicy` had grown to 520 lines and 24 members, and each fix traded a loss for a stall.
It also had one place in each camera, though two machines can have a camera at once, and it called frames `lost` after five minutes without any proof.

## The reader

`src/playout/ledger` puts one standing query to every member, and sets the answers against the sources' manifests and watermarks.

| Choice | Options | Why |
| --- | --- | --- |
| How stores tell of new frames | A notice for each frame, as live outputs get; or a poll every 100 ms that lists only the runs that changed | A poll gives each answer a number, which the proof of a loss needs. It also needs no watcher on the store's hot path, and a stopped reader costs nothing. |
| Whom to ask | A camera's likely holders, and everyone when in doubt; or always everyone | "When in doubt" was a second state machine, with its own timers. A store that lacks a camera says nothing of it. |
| What is listed | Frames in memory too; or only those on disk | A frame that is only in memory can vanish again. The wait is one commit, and the fetch is still served from memory. |
| A slow holder | A timeout; or a comparison | A request moves once it has waited 200 ms and twice the other holder's queue. The 200 ms doubles with each move, so a reader whose own link is the limit does not go to and fro. With a holder cut off, or its disk hung, 400 frames came within 600 ms. |

**`lost` takes two rounds.** A store can answer just before it saves a frame, and the source's watermark can say just after that it is saved.
The reader then holds a true "I lack it" and a true "I will never send it". So a range is only suspected at first, and is lost if every member still lacks it when asked afterwards.
With a member silent it stays `unavailable`, for ever if need be. Frames past the rings' horizon are `expired` with one member silent, since another had the second copy.

The options that were not chosen were rejected by reasoning, and have no figures.

## The complete output

`src/playout/complete` merges the reader's runs. Each run has a lane, which turns entries and holes into steps in capture order. An instant is sealed once every lane has reached it.

- **A running camera does not wait for watermarks.** They trail by over 3 s. While a run gives aligned frames, any run of lower rank would be `superseded` anyway, so only idle cameras wait for them.
- **Patience stands still while no member answers**, and starts again when a cluster comes back. Otherwise, after a blackout, it would give up on machines a second before they reconnect.
- **It gives way to the history's end.** Two minutes of patience and two of history would let one dead machine cost the other cameras their frames.
- **Overdue frames are named in groups 1 ns apart.** A bound that is only a guess is therefore kept 1 ms short, so that such groups cannot step over a frame.
- **The cursor** has the old format, with the places appended. So cursors of earlier releases, and those of live outputs, still open.

## Wrong guesses

- The reader's link class had the same name as the agent's. Both compiled, the linker kept one, and the first test crashed inside the agent's code.
- The first merge read ahead past a hole. The entries behind it filled the lane's window, so the hole's own could never be fetched, and 20 of 150 scenarios stalled. It now fetches nothing behind a hole that may still fill.
- It took an open run's watermark at its word. An agent moves that on after its encoder has been silent for 10 s, so a stall of a minute made every frame of it `late`. An open run now holds the output until its patience is over, unless the output keeps unaligned frames.
- The reader dated a hole by the watermark if the hole lay beyond the watermark's count. A backlog's newest frames come first, so that made a minute-old hole look new. Only the tail beyond all known entries is dated that way.
- Each camera asked for half its window at once, 8 MB at 200 Mbps. On a congested link the first camera's fetches kept the others waiting for 2.4 s. Cameras now take turns, with 1 MB each.
- Giving up at the shortest ring's end made one small ring end everybody's wait. The reader uses `edge_of_history`, as the barrier did.
- Just after all nodes restart, one of them with a wiped disk, the view can have a stand-in for the jumps of the time. A replay that judged frames by it called them all `unsynced`, so it waits up to 5 s for the other members.
- A run with no manifest was taken for one of an old ring. A far machine's manifest can wait behind its newest frames, so one explored show in 430 called a backlog `lost`. A run of the last few seconds now waits for its manifest.
- Old disks can begin an era below the last one's times. With a lane for each run, the earlier era's frames were released among the later one's, 3.3 s out of true order. They are now `unsynced`.
- Moving on 3 s before the rings' risky end seemed a cheap margin. A backlog turns the rings faster as it comes in, so that margin overtook it: a cut of 70 s with 25 s of history cost 6,320 frames, against 2,106 with 1 s and 1,882 with none.
- Counting nodes that were catching up as silent stopped every idle camera when six nodes joined. They do pass on the catalog, so they hide no source.

## What it costs

| | Before | Now |
| --- | --- | --- |
| A dead machine holds up a recorder for | the history, or 75 s to 5 minutes by case | its patience |
| Two nodes that have long been gone hold up a new recorder with an idle camera for | nothing, so one that was opened in a split passed frames | its patience |
| A gateway's recorder and live client of one camera | one pull | two |
| Frames that wait behind an open hole when an output with `keep_unaligned` closes | given | only named |

In the simulator, with 240 cameras at 2 Gbps and one complete output, each version gave every frame. These are single runs, and nothing was measured with real processes.

| Nodes | Messages a second from each node, before | Now | Mbit/s from each node, before | Now |
| --- | --- | --- | --- | --- |
| 3 | 18,027 | 19,499 | 653 | 662 |
| 12 | 5,919 | 6,289 | 164 | 167 |

The barrier went from 6,880 lines to 5648. The reader has 1373, and the complete output 1975.
