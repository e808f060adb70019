# A new folder called frames expired that the old one had

## Found by
1 of 1,100 simulated shows with edits. [An earlier entry](last-seconds-of-replaced-recordings.md#what-is-left) has the trace and three cures that lose.

## Cause
A debt goes by time, and begins at a silent machine's last watermark. The old folder has some later frames, so the nodes let those go. An expired frame has no time, so the new folder could not tell them from a true loss.

## Fix
A hold lists the last ranges that its files have of each log, and from which time on. A gateway copies those of former recordings into a hold that takes on their debts, and the new recorder keeps them in `record.state`. Entries that no node can give, and that lie in such a range, are no part of its recording. It still fetches any that the nodes have.

A range counts only if the new folder's time for that camera begins no earlier than the old one's. A folder ignores ranges of cameras that it has begun, which may be its own word of a file that is now damaged.

## Test
The scenario `show-changes-a-folder-long-after-a-machine-is-cut-off`, in which `finish` had called 51 frames expired.

## What was tried
| Idea | Why not |
| --- | --- |
| The ranges in each `Debt`, as first planned | A pattern has a debt for each silent machine, and each would repeat every camera's range. With 2,400 cameras and 100 such machines, that is more than a hold may have. |
| The ranges beside `kept` | A recorder that begins is told a hold without its progress. |

We expected the same bug after a recorder that was dead for longer than the history. Four such shows passed on the old build, since a ring keeps a quarter of itself before the first frame that a hold lacks.

## Cost
A hold has about 50 bytes more for each log. The new folder's first GOP of that camera can lack its keyframe, as before.
