# Skipped time was counted as frames, and as age

## Found by
Drawn shows 110000340, 97700290 and 97200236. All were reported as `missed` where the output knew better, but shrinking the last gave a false `late`.

## Cause
A new era begins at least 10 s ahead. Two places subtracted instants from either side of that jump.

- An output tells unseen frames' times by counting periods. A lapse that spanned a jump seemed 10 s longer, and took in that many late frames.
- A node's age for a frame of an earlier era was 10 s too much. So when a machine came back that had missed the jump, no node said that its last 1.4 s had come in time, and a stopped output called them `late`.

## Fix
Both leave the skip out. Where nobody has measured it, each count errs toward `missed`, and a node takes the agent's stated age and says that its ages are unsure.

The checker no longer demands `slow_output` around such a machine's return, since an unmeasured skip hides how long the frames were on their way.

## Test
The scenarios `cut-off-machine-is-late-across-a-jump` and `stopped-output-misses-an-earlier-eras-frames`.
