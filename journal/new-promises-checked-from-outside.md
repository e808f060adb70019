# New promises, checked from outside

## The problem

[The second checker](a-second-checker-from-the-protocol-page.md) had not run since the live lane, racks, two networks, relays, standbys and a node's threads were built. It knew three nodes on one network, and nothing of `record`.
Nine parts now cover those promises. Each new check has a fault in `test_planted_faults.py` that it must name.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How to read what `record` wrote | The suite's payloads fit no MP4, so the manual puts each in `unwritten`, where its hash is compared. `record` is killed the moment that `finish` returns. | Real encoders. `scripts/main-job` has them, but cannot tell which frames were acknowledged. |
| What a delay of 100 ms owes | Each frame with 60 ms to spare, through a node's fault | The manual's 100 ms, which would owe nothing |
| How to judge a standby | By exposures: either source's frame will do, and never both. Only the start of a fault may leave a hole. | By frames. A live output hears of one source only. |
| What a rack's or a network's fault excuses | Nothing, even beside a node's fault | Counting a rack's nodes one by one, which would excuse everything |
| Whether each camera crosses a site's line once | The router's count of bytes. It was 117% of the cameras' for four outputs, through six faults of relays. | The relays' own figures |

## What it found in the product

These runs shared eight cores with each other and with compilers. None lost an acknowledged frame.

| Found | How it showed |
| --- | --- |
| A change of source could lose an exposure at a complete output, or give it twice | Both sources' frames were `superseded` at three takeovers of four. [That is fixed](bugs/a-complete-output-changed-source-by-rank.md). |
| `on-air` skipped B-frames at live outputs | Two pictures, whose reference the new source displaced |
| A standby with a faster encoder froze the picture for longer than the manual said | With 24 against 214 ms and a GOP of one, the freeze was 250 ms. |
| A far, lossy output blamed itself for a stalled encoder | Frames that left the encoder 950 ms after they were due were `slow_output`, between others that were `late`. |
| A live output called a dead agent's spooled frames `source_ended` | The run went on for 480 saved frames. The manual now gives that reason a wider meaning. |
| Cameras that ended while nodes shed them for CPU never got their gaps | With `load` on six cores, 303,468 frames went unnamed at live outputs. A node now offers the end of such a run. |
| A shed camera came back, and went again a second later | Twice in 30 s, on a steady link of three quarters of the need |
| Twelve replays on full links took turns | Each stood still for up to 5.6 s. |
| A complete output stands still for 2.5 s when one camera starts over or is doubted | It needs no fault, and loses nothing. |

An output killed every 0.3 s and an agent every 0.7 s cost the others nothing. Nor did an upgrade on air, and the way back.

## The suite's own mistakes

| Mistake | Change |
| --- | --- |
| That wait of 2.5 s was blamed on any node that had just failed, in ten parts | Only the pause at a doubt's first frame is excused. |
| Plain clients did not ask for all reasons, so `missed` reached them as `slow_output` | All but one ask. `missed`, `unavailable` and `superseded` had no rule, and now have. |
| A new era was dated by its hand-over, and so fell 0.9 s outside its blackout | It is dated by capture. |
| `upgrade` skipped `key upgrade`, and its encoders crashed on an older agent's shorter message | Both are mended, and a client's crash is now a breach of its own. |

## A wrong guess

Another checker had reported undecodable frames on starved cores with a full disk, and the disk was suspected. Two cores and an empty disk gave 189 of them, and six cores none.
Each was a B-frame whose later reference fell in a gap, or after the close. [`to_decode` is meant for that case](b-frames-without-their-reference.md), and that checker does not count it.

## The whole run

All 33 parts ran once at commit 0f2eac9, with the new seed 772564, in 12 minutes. `load` ran alone, and then four parts at a time on seven cores each. Sanitized tests used about eight of the same cores for part of that time.
Seven parts that test disks had their rings on disk, and the rest in memory. No part was run again. 24 held, and `halves` was inconclusive, with four reasons that a wait for a core could explain.

| Failed | What the record shows |
| --- | --- |
| `lossy` | 184 reasons were false. The far output again called a stalled encoder's frames `slow_output`. |
| `replays` | Three replays paused for up to 3.1 s, and 22 frames were wrongly `slow_output`. |
| `tight` | Two timely frames were `late`, just after their uplink had narrowed. |
| `standby` | `on-air` skipped one exposure at four live outputs. |
| `ending` | 44 frames of a stalled encoder were `missed`, with no fault on their way. |
| `spool` | `finish` exited with an error, and was right: an agent was killed with two unacknowledged frames that had waited 1.04 s. |
| `load` | Six frames at the end of a stall were handed over up to 217 ms late. The record cannot tell a slow agent from a slow Python encoder. |
| `churn` | The suite's mistake, which is not yet mended. All 24 "lost" frames were unacknowledged, and sent within 21 ms of a kill. `ledger.py` counts them as spooled at that machine's next kill, and should look only at the first. |

## Buildings, a rack with a network, and late references

Three more parts came later. Each ran once on four reserved cores of a busy machine, and once more with a fault planted in the product or its setup.

| Part | As it is | The planted fault | What the suite then said |
| --- | --- | --- | --- |
| `plant` | Holds. No freeze passed 10.3 ms, and recorders paused for 724 ms at most. | No node has a second address. | 15,402 timely frames were withheld. |
| `buildings` | Holds, with 50,597 frames in both buildings. | The third place's node is no arbiter. | 41,879 frames were on it. |
| `hiccups` | Holds, in 902 checks of late references. | The gateway waits 20 ms for one, and not 200. | 45 frames were not given. |

A pair of routers is not covered. A router needs real H.264, and its readers need SRT, which the suite's clients do not speak. `tests/page/test_router_pair.py` covers it.

| The suite's mistake | Change |
| --- | --- |
| `churn` owed a frame of any later agent that was killed. | Only the first death after a frame counts. Seed 772564 no longer names a lost frame. |
| `buildings` first took each acknowledgement as proof that a frame was timely. A building that is cut off saves on two of its own nodes, where no output can reach. | Those prove nothing, until 2 s after the line is back. With no such allowance, one output lacked one frame that was acknowledged 70 ms after. |
| A host behind a line was cut only at the line's far end, so its neighbours heard a relay's power loss as a reset. | It is cut at its own router. |
| `majority` called `missed` false for a frame that left its encoder 7 ms before everything lost power. | A fault within 100 ms of the sending counts. |
| `standby` judged a hole only from a GOP after its camera was added, so it seemed to begin with no fault. | A camera that has begun is judged from its first picture. |

On seed 40417, `files` found a false `unsynced` for the frames before a doubted one, and `churn` a split between 50 and 60 fps. Both were fixed, and those parts then held. The three new parts held on seed 61873 too.

Three parts of about twenty found the same real miss, at 120 fps: frames that were written on time were suspected of following a drop. The suite's encoders could state `pts_is_a_clock`, which should hide it, so they still do not.
