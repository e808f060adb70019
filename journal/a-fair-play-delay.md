# A fair-play delay

## The problem
Public feeds of online matches run about three minutes behind. A live output's delay ends at 1.5 s, a replay stands still for a silent machine, and any output's key could watch live.

## The output
| Option | Verdict |
| --- | --- |
| A live output, with a queue after it | Three minutes of 20 cameras is 3.6 GB. A restart would lose it, and a machine that was cut off for 2 s would lose frames that had long been saved. |
| A third kind of output | It would repeat the merge. |
| **A complete output that is paced, with its floor as the deadline** | Chosen. The floor already made it pass holes that the rings were about to overtake. Its patience is endless, so only the deadline decides. Its hold makes the rings grow. |

In virtual time, at 180 s, each of three nodes lost power in turn. Nothing was withheld, and each group left within 5 ms of its time. At 20 s, a machine that was cut off for 12 s lost nothing. One that was cut off for 30 s lost 21 s and not 11, mostly because a backlog comes oldest first.

## The key
There were over twenty checks of whether a key may watch, and more paths were being built. Adding a check of age to each would fail open wherever one was forgotten. So a key with a delay may not `watch` at all, and only the two servers of entries by position ask for `watch_the_past`.
The grant has a new version, so a release that would ignore the delay refuses the key.

Refusing young frames at the fetch is enough for safety. But a reader then calls them `unavailable`, and if the store does not list them, `lost`. Both are false, so a store says from where it withholds a run, and those entries are `pending`.

An output that is exactly as far behind as its key has nothing in hand, and moving a fetch from a dead node takes over 200 ms. So it plays 5 s later than its key's delay.

A test with real processes found pictures 10 s early after every node had lost its disk, and with it the record of a jump of the time. An unmeasured jump now counts at its longest.
The former era stamps frames for a second after a jump, and those came 0.9 s early, so a jump counts until its era has taken over.

Both were found by hand, because the tests measured ages in cluster time, which is the very thing that jumps. A test now goes by true time. Random runs of three blackouts, with wipes and cuts, then found a third leak in 1 of 120, again of 0.9 s.
The allowances for two unmeasured jumps moved the limit 0.2 s back, into the span that an earlier jump had skipped. Nothing then took that jump off. With that mended, 400 such runs gave no frame early.
