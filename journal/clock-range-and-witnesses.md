# The clock is a range that packets narrow, carried through queues by witnesses

**Problem.** A frame may be called aligned only if its interval holds the true time. Under a standing queue no round trip
is short, and 200 ppm adds up to 120 ms in ten minutes.

**The usual answer, built and measured.** A minimum-delay filter takes the middle of the best round trip of the last 10 s
(commit d32ec02). `framealign sim scenarios/starvation.toml`, seeds 1 to 20:

| Estimator | On air | Worst certified error | Readings outside their bound, each seed |
| --- | --- | --- | --- |
| Minimum delay, with an honest bound | 44.9% | 1.92 ms | 0 |
| Minimum delay, trusting any round trip | 100% | 5.85 ms | about 9,700 |
| Range and witnesses | 100% | 0.14 ms | 0 |

The trusting filter still passed that run's alignment check: all its cameras are genlocked, so a wrong instant splits an
exposure without widening a group. That is why `sim` and `drill` score the clocks against true time as well.

**What was built.** Every packet is a hard limit on the offset. The range is four numbers, the least and most offset and
rate, and it widens as if the rate could change by 100 ppm a minute. A change of rate is then inside the model, and does not
squeeze the range into a confident wrong answer. A polygon in offset and rate was passed over on paper: the worst offset and the
worst rate occur together, so its extra corners buy little. When queues hide the offset, a *witness* supplies a reading that
differs from it by a constant: a direction with no jitter, or the midpoint of two floors whose sum holds still. Coasting at
5 ppm extends a range that has grown past 2.4 ms, but only until that range allows 3.4 ms, or for 75 s of silence.

**What failed on the way** (`clock_study`, 36 to 200 tuning seeds; 845a0fb is the first version).

| Guess | What was measured | Now |
| --- | --- | --- |
| Doubt about a quiet direction can widen its limits | One side is pinned by hard limits, so the middle moved: 1.23 ms of error under a stepping floor | Doubt widens the bound only: 0.10 ms |
| A witness's constant is fixed when it starts | A distant site started with 95 ms of it, and was on air 0.5% of a congested hour | Round trips may narrow it later: 100% |
| The rate can come from the offset's limits | The unknown asymmetry counted against the rate: 33% on air between loaded virtual machines | Each witness measures its own rate: 100% |
| Any window of seconds gives floors | Windows that held the onset of congestion left a wide bound for good, and rare clean probes passed for a floor (outside the bound on 5 of 200 seeds) | Both are skipped |
| Young floors may set the coasting line | An uncertified estimate ran off by 18 ms in ten minutes | For two minutes they may only confirm it |
| The rate can be measured across a handover | Up to 100 ppm wrong when handovers came seconds apart | The old rate is kept until a better one exists |

Two more were found by reading the code. Followers would have left a congested conductor for each other, and learned
nothing more; a node now stays with the conductor while it answers. And the end of congestion in one direction would have
discarded a good offset; floors that *step* now keep what they showed, and only floors that *wander* lose it.

**Price.** Two floors with no sharp edge, or that keep moving, give gaps after about a minute. Congestion on every node's
link both ways is such a case between nodes, since two queues in a row blur the floor: with a change of conductor on top, two
seeds of three went dark until it ended.

## The resulting behaviour in full

A clock is certified while its bound is at most 2.4 ms each way, plus the allowance for changes of conductor. [Hard limits of up to 3.4 ms](clocks-on-busy-hosts.md) were admitted later.

| Situation | The clock |
| --- | --- |
| A start, or waking from a suspend | Locks on the first clean round trip. An agent probes 10 times a second, or 100 under queues. |
| A queue never empties | Follows the two directions' least delays while they are sharp and steady. Otherwise it coasts for up to 45 s. |
| An agent starts under a standing queue | Stays `unsynced`, since that looks just like an uneven path. |
| 10% loss each way, or outages of 500 ms | Stays locked. |
| The conductor is out of reach | Asks other nodes, and adds their bound. With more than five nodes, clients do that anyway. |
| The conductor changes | Keeps its old line for up to 10 s, wherever the new one is less sure. |
| No answers, or no conductor | Coasts for up to 75 s. |
| The machine's own clock steps, as a virtual machine's can | Is corrected by the next probe, or withdrawn within 5 s under standing queues. |
| A round trip over 4.8 ms | Stays `unsynced` until its asymmetry is declared, and then locks in about 3 s. |

With 3 ms of asymmetry declared, the bound, anchor and allowance leave 1.9 ms of the window for the tick's error and half of the true asymmetry.

## A distant agent's first lock on a tight link

An agent 20 ms away, on a link of 1.5 to 2 times its need, took 10 s or more to lock after a restart. We blamed its spool's backlog. But its live frames were enough:
two copies overfill such a link, and even one leaves no third of the probes unqueued. Three such shows, 40 seeds each (`distant-agent-restarts-on-a-tight-link.toml` is one):

| Each added to the last | Seeds with false `unsynced` gaps, of 120 |
| --- | --- |
| Before | 117 |
| The agent sends nothing until its first lock, for at most 6 s | 64 |
| It falls quiet again whenever it loses the lock in its first 15 s | 1 |

The second row failed because the frames that had waited then filled the link, and a clock that has no rate yet needs a clean probe about every second.
No live frame is lost by the silence, since none could be aligned. Saving waits, and the spool covers that.
