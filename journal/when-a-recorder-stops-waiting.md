# When a recorder stops waiting

## Problem

A cut of 74 s cost a recorder nothing, and one of 80 s cost it all 80, though the cluster got those frames. After 75 s it took the machine
for dead and jumped to the present. Seven predicates guessed whether a hole could still be filled. One of them, that a new agent never fills
an old one's hole, became false with the spool.

## Choice

About once a second the agent says: of everything before this position, I have yet to save only these ranges. Stores pass that to complete
readers. Three rules are left.

1. The agent will not send it, and stores that were asked after that word do not have it: a gap at once.
2. Waiting would cost other cameras their history: give up only as far as the rings' oldest eighth reaches.
3. Nothing has come for 5 minutes, and moving on loses nothing more: catch up.

We first designed a single position, before which all is settled. But a cluster with one working disk acknowledges nothing, so that
position would never pass a crash's hole.

## How long to wait for silence

| Option | Cost |
| --- | --- |
| 75 s, and then jump | The fault above. |
| Never jump: trail at the history's edge | No cliff. But hours after a camera died, the recorder would still be minutes behind, with a few seconds' margin for every other camera. |
| While the history lasts, with no other limit | A small show's ring holds hours, so one dead machine would stop the recording for that long. |
| While the history lasts, up to 5 minutes | A cut of over 5 minutes was lost whole to a running recorder, though the rings held it. |
| The same, but past 5 minutes for as long as moving on would lose something | Kept. A dead machine delays a library's recorder by up to the history, which costs time and no frames. |

Waiting can save only the first 75 s of a cut, since later frames are unsynced, so the recorder catches up once the history's edge has passed those.
One that keeps unaligned frames, as `record` does, needs no such wait: after a cut of 6 minutes it was given every frame, inside `late` gaps. And when the
show is over no history runs out, so after 5 minutes with no camera on air the recorder steps on, but only while another camera has frames to give.

Scenarios used to shorten the recorder's patience to suit their history. They now run with the product's own.

## A cut that is longer than the history

The recorder is then moving along the history's edge when the machine returns, and a backlog sent from its start would arrive behind it from end to end. So
receipts say where that edge is, and the agent starts from a keyframe 3 s ahead of it. The older part goes last.

| Frames that the recorder got, in `sim` | Before | Now |
| --- | --- | --- |
| A cut of 80 s, with 120 s of history | 66% | 98%; the rest came after the clock had coasted for 75 s |
| A cut of 70 s, with 25 s of history | 68% | 84% |

The checker used to excuse any cut of over 60 s. It now excuses only one that is longer than the history. We tried excusing only the
frames older than that. It failed a correct run: a backlog that is larger than a fixed ring pushes its own later part out of a recorder's reach.

## Three more losses, with three causes

- **A recorder that followed a backlog never saw the edge.** It learnt of it from a poll of the stores, which began afresh with each entry that came. It now
  reads the edge from the links while the agent lists the next entry as outstanding. Our first guess, rings too small to have an oldest eighth, was wrong.
- **An empty run's end was dated by when the agent heard the camera open.** After a pause of 9 s that was later than the next run's frames. We first blamed the
  moment between two runs, and kept the 5 s wait after an agent's return, which a restarted agent's spool needs too.
- **A congested path's delay passed for a queue at the nodes,** so the backlog got a tenth of the show's rate: 2 Mbps for 17 s. The agent now allows two of its
  probes' present round trips, where it allowed one of the least ever seen.

## The resulting rules in full

| Case | Wait | Gap |
| --- | --- | --- |
| The camera has no open run | It trails the present by 4.5 s, in case one opens | none |
| The agent has said that it has no such frames to send, and no store has them | Until the stores have answered | `agent_overflow`, `expired`, `source_ended`, `lost` |
| The frames may still come | Until the other cameras' history is about to go. It then gives up only that oldest part. | `late`, `expired` |
| Nothing has come for 5 minutes, and waiting would save nothing | It takes the machine for dead, and catches up | `lost`, `late` |

It asks every member first. It waits 10 s for one that is absent, or 2 minutes if another has restarted and so may have lost its copy.
For more, it waits while the history lasts, up to 5 minutes. Those waits were 30 s and 75 s, until simulated nodes came back with only copies after 40 s and 80 s. While it can reach no member, it gives up nothing. After every node has restarted, it allows 10 s for
those that had joined to be listed again, or 2 minutes while only one is listed.

A cursor lists the runs that it has passed, so that one which turns up afterwards gets a gap: a camera's last 16, and any others until it has heard the stores for
two more minutes. A store remembers a camera's last 256 runs.
