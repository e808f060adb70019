# What the cures of losses and wrong answers cost

**Problem.** Fifty known issues lost data or gave a wrong answer, and a case for each bug had never shortened the list. So we sorted them by cause, and preferred the cure that deletes a guess.

| | 71777269 | After the cures |
| --- | --- | --- |
| Rows under "Lost data" | 14 | 7 |
| Rows under "Wrong answers" | 36 | 17 |
| Lines in `src` | 121,162 | 5,773 added and 2,107 removed |
| States of a hold | 9 | 9 |
| Named durations in `src` | 1,055 | 12 added and 9 removed |

The durations are lines that declare a constant `Duration`, so one that moved or changed counts on both sides.

| Cure | Entry |
| --- | --- |
| A recording's debts | [Debts of a show](debts-of-a-show.md), and [the real recorder in virtual time](the-real-recorder-in-virtual-time.md) |
| Lost disks | [An empty disk is not a new cluster](an-empty-disk-is-not-a-new-cluster.md) |
| Namesakes | [Proof of an end](proof-of-an-end.md) |
| Full rings | [Rings that refuse](rings-that-refuse.md) |
| Reasons | [Live outputs](a-live-output-does-not-judge-its-links.md), and [complete ones](a-complete-outputs-reasons.md) |

## Wrong guesses

- We expected the cures to delete code. Only the live outputs' reasons and the stand-in recorder did. Facts need fields, messages and tests of who may say them.
- We expected the list to empty. Few of its rows are old ones as they stood. The others are remainders of old rows, or were found by new seeds and by a model's review.
- The first cure of hidden drops doubted every take's first second, and 23 tests passed only with a changed workload. That would have broken ordinary encoders, so we went back, and kept a narrow row.
- The review refused to let six cases leave the list, mostly for want of a safe default or of twins.

## New seeds

We meant to run 20,000, and had CPU for 7,500. They ran once, a few commits before the last, and are numbered from 97100000, with 100,000 between batches.

| Flags | Seeds | Failed | Of those |
| --- | --- | --- | --- |
| None | 3,000 | 7 | 1 split, 1 backlog that stayed in its spools, 2 freezes, and 3 reasons that seem true |
| `--blackouts` | 1,500 | 5 | 1 out of true order, 1 false reason, 1 split, and 2 reasons that say too little |
| `--edges` | 1,000 | 4 | 2 splits beside false declarations, and 2 with withheld frames |
| `--recordings` | 1,000 | 0 | |
| `--recordings --show-file` | 500 | 11 | 3 with frames in no folder, one of them called safe, and 8 that did not finish |
| `--standbys` | 500 | 6 | 1 false reason, 1 with withheld frames, and 4 in which the checker asks too much |

[The known issues](../docs/known-issues.md) have the seeds of the losses and wrong answers.
