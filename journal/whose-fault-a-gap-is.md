# Whose fault a gap is

## Problem

A gap's reason tells an engineer where to look. The conformance suite saw a slow plain client told that punctual cameras were `late`:
598 frames in one run of `limits`. The rule had been that a missed frame is late unless the output had been 200 ms behind.

The simulator's checker did not look at reasons. Once it did (a frame saved 120 ms before it was due is in no `late` gap), 49 of 4,000
explorer seeds failed with library outputs too. The causes:

| Cause | Cure |
| --- | --- |
| An output resumed 100 to 200 ms behind. Stores sent those frames without payloads, which looked like late arrival. | Excused |
| The knowledge was not in the cursor, so a move forgot it. | The cursor ends with a time for each camera |
| Links came back after the excuse had ended, or a store withheld frames from a queued link. | Excused |
| An output closed while cut off, and named the rest of each run. | Excused, unless the agent is silent |
| A recorder was away for longer than the history. | `expired` |

## Options

| Idea | Verdict |
| --- | --- |
| Stores say when each frame arrived | Not built. It is exact, but the disk does not keep it, and a frame in a hole has no header at all. |
| Everything before a cursor is the output's fault | Rejected. Each move would blame the output for the whole hole of a machine that is cut off. |
| **Ask, as a camera first falls behind, whether the output could have had the frame** | Kept. It could if it sealed on time, the stores had answered for that instant promptly, and nothing was on offer. |

A camera that was already behind stays late, except [in a lapse](#lapses). So does a frame whose header says that its agent sent it after it was due, whatever the
output was doing. The price is that a network fault that begins while the output is out of touch is called `slow_output`.

Late marks are withheld only while the output is both far behind and unanswered. We first meant to withhold them at every doubt, but
a camera that stalls during a plain client's move would then lose a mark that is promised.

## Lapses

With that rule, 4 of 20,000 explorer seeds still had a wrong `late`. In each, the camera was already behind when the output's link
failed, or when the output noticed. It had no frame yet, or was coming out of a stall, or the link was cut between two credits.

Excusing all that a camera had missed so far would blame the output for a cut-off machine's whole minute. So the output notes a
**lapse**: the instants that fell due while two of the camera's stores lagged, or while the frame was on offer and not yet fetched. It
reaches back 200 ms, since a link is seen to lag only when the next credit goes unanswered. A late hole is split around it, by the
camera's rate. A store that restarted in the last 1.5 s counts as lagging, since it may have come back empty. One lagging store is not
enough, even the source, or a node's death would excuse a dead camera for seconds.

| Shrunk scenario, 100 seeds each | Failed before | After |
| --- | --- | --- |
| A cut of 66 ms, with an automatic delay | 8 | 0 |
| A throttled output and a camera's first frame, two ways | 35, 56 | 0, 0 |
| A stall that ends while the output is throttled | 79 | 0 |
| Stalls and throttles that repeat | 100 | 1 |
| A long stall's burst on a throttled link; before is with no reaching back from an offer | 20 | 0 |
| A plain client that restarts at an emptied node; before is with that store believed | 9 | 0 |

What is left is a frame that trickles in, and is named, before any credit has gone unanswered. Only the store's word on when it
arrived could settle that.

## A lone node

A node that hears no peer called every silent camera blind. Its plain clients then tried two dead nodes, as the protocol tells them to, and
lost 0.3 s and the rest of each GOP. Adding a camera that is never live was enough.

The node cannot tell its peers' death from its own isolation, when clients must leave. A live agent proves nothing, since it keeps a link to
a third store too. Recent frames prove too little: a stalled camera has none, and an agent that has just gone back to its usual stores leaves
some. So the agent says when a store is the only one that answers it.

The same run showed that a lone node gave a resuming client nothing for 375 ms: it widened its credit only once two stores had answered.
