# The multiview: shared reels, and a page that keeps the time

**Problem.** Thirty operators need pictures, live and in replay, from one gateway that never decodes. Tiles must be on one exposure, and no camera or browser may hold up another.

## Who keeps what

| Option | Verdict |
| --- | --- |
| An output for each browser | Thirty pulls of the same cameras. In replay one complete output waits for its slowest camera, so a dead one stops the wall. |
| A queue for each browser | Memory grows with the slow ones, and needs a rule for what to drop. |
| Requests for blocks of history | Stateless, but each needs a new output, and a browser opens only six connections, which stalled cameras would take. |
| A **reel** for each camera, and a place in it for each tile | Chosen. Live reels share one output. A replay reel is filled from a [tape](replay-channels.md), and is shared by whoever is near that moment. A slow browser holds only a number. |

The page keeps the clock, and the gateway only sends what it asks for: so pausing, stepping and slowing need no round trip, and live and replay are one decoder with two sources.
The wall shows the latest moment for which every locked tile has its picture. It waits 300 ms for a decoder, and never for data, since data that is missing may not be coming.

A WebSocket would have needed framing code and flow control of our own. One endless response has TCP's, and a change of tiles is a POST.

## Painting

Milliseconds to turn a 1080p frame from the software decoder into a tile, in Chromium 156 with no GPU:

| Way | 480 wide | 960 wide |
| --- | --- | --- |
| `drawImage` | 13 | 17 |
| `createImageBitmap` with a size | 18 | 20 |
| `copyTo` as RGBA, then `createImageBitmap` | 4.7 | 7.7 |
| `copyTo`, then our own loop | 1.7 | 5.3 |

The third was chosen, in a pool of workers: our loop aliases and must know each colour matrix. Frames in other formats, as hardware decoders give, take the second way, which was not run on a GPU.

## What went wrong

- **A pause often left a tile blank until its next keyframe.** The first guess was a bundle that was still arriving, and mending that changed nothing. A pause starts a replay about 1.5 s back,
  where the keyframe has just left the node's memory. It was noticed and fetched, later frames were pushed first, and the barrier passed the hole because it lay before the subscription.
  Both were real faults of `instant_picture`, and each now has a test.
- **Skipping when a second behind** made a new tile skip the very GOP that it had been started on. Now a tile skips only to a keyframe that the page's clock has passed, which also removed a constant.
- **A tile that changed camera while the wall was cueing** was blank and unlabelled. Two hundred random keys, with a check of the pixels at every paint, found it.
- **Ten replays begun at once** left full-rate tiles 4 to 5 s behind at their start, in three of five runs: one thread read 160 cameras' first seconds in no order. Full-rate replays now have a thread of their own, and one run since had 0.26 s.
- **A step back stuck after a pause just before a keyframe,** once reels came from tapes. A first picture's B-frames came only as part of the next picture's references, and a keyframe has none.
- An unsupported codec does not always reach the decoder's error callback, so the page asks `isConfigSupported` first.
- Chromium's software decoder refuses a recovery point that is not an I-frame, and fails after an open GOP's keyframe with a B-pyramid, with or without the leading frames.

**Left open.** A keyframe tile pulls its whole camera from the nodes, in replay too, since the library cannot ask for keyframes alone. That is three quarters of what a replay costs.

## Figures

`scripts/measure-multiview` gives each page 16 tiles of 1080p60 at 8 Mbps, over HTTPS. These are from a busy 32-core virtual machine with no GPU, with one of three nodes losing power.

| Pages | Sent | Cores | Memory | Frames missed |
| --- | --- | --- | --- | --- |
| 30, live, among 48 cameras | 1.1 Gbps | 0.7 | 250 MB | none |
| 30, replaying one moment | 1.2 Gbps | 0.9 | 540 MB | none |
| 10, each replaying its own | 0.4 Gbps | 1.0 | 1.4 GB | none |

With `--browser --cameras 26` it measures Chromium. Four tiles ran at 60 fps, live and in replay, and every paint had a new picture, through the power loss too.
The "freeze" of 20 to 39 ms that we first reported is how unevenly the busy browser ran our script, and is the same with no fault. But the wall read its clock in that script, so one paint in 500 repeated a picture.
It now goes by the paint's own time, and none of 1,086 did.
With a keyframe each second, a swap took 0.3 to 0.75 s, going back 0.4 s, and locking all 16 tiles at a pause 0.6 s.

A replay tile takes about 8 MB, and operators who replay one moment share them. A browser that takes nothing for 5 s is disconnected.

## Thirty operators at once

The goal is 12 first pictures within 250 ms at p99, and 1 s from an archive. `--storm` times 210 requests, from 30 pages at once, until the frames have arrived. Nothing decodes them.
These had 24 cameras of 2 Mbps, and the nodes, the multiview and the pages shared three cores with other work.

| | Median | p99 |
| --- | --- | --- |
| A complete output for each reel, and 256 reels at most, as in the figures above | over 6 s | over 6 s |
| Tapes on one reader | 371 ms | 944 ms |
| Reading ahead yields to first pictures | 293 ms | 831 ms |
| The same, with a lighter measuring script | 258 ms | 656 ms |
| With a node down | 277 ms | 698 ms |
| Ten pages in place of thirty (70 requests) | 137 ms | 425 ms |
| From an archive, after all nodes were wiped | 246 ms | 576 ms |

So the archive meets its goal, and **the nodes do not**. A storm takes 2.4 s of CPU in all, so more cores may help, but that was not tried. A live page missed no frame.

Switchers at a short delay fare worse. `thirty-replays.toml` withholds nothing in 12 simulations. Drills of it with 24 cameras on those three cores withheld 5 to 18% at a delay of 150 ms, or up to 6% without the drill's packet switch.
That needs no node's loss, and stays when the replays' own processes are moved to one core. One drill without replays withheld nothing, and so did four at 300 ms, without the switch.
As the replays begin, the nodes' heaps grow, and their twelve [warming threads](a-disk-that-falls-behind.md) take about a core for 0.3 s. Meanwhile each node's loop waits for a core for up to 80 ms in 100, and runs for 10.
Making those threads nicer gained nothing in four pairs of drills. With one thread a node, a third as many frames were withheld, but some in every drill, and large shows need the four. So nothing was changed.

### Where a storm's time goes

A later profile of five storms, on four cores that ran three other small clusters, gave 357 ms at the median and 926 at p99. Until the last page had its pictures, each storm took 1.47 s of CPU.

| Process | Share | Mostly |
| --- | --- | --- |
| The multiview | 41% | The kernel, the allocator and TLS, with no function over 2% |
| The three nodes and the agent | 35% | The kernel, for reads from the disk |
| The pages and cameras, in Python | 24% | TLS, since each plan is a new connection |

So on four cores the last page cannot be done in under 370 ms, even if they have no other work. The goal needs six cores or less work, and nothing was changed.
These are untried. One thread fills every full-rate reel, and makes each frame's JSON while it holds the shelf's lock, which more cores would not help. Three polls add up to 35 ms. Each plan pays for a TLS handshake.
