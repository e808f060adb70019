# Clocks on hosts where every packet waits

## Problem

2,400 cameras on 30 busy cloud hosts [lost up to 28% of their frames](ten-times-on-real-machines.md#with-the-deadline-scheduler) as `unsynced`. The simulated cloud did not: its lanes are often empty.

`cloud_wait_ms` now gives each host a least wait for a core, drawn from a range. Each lane has one to two times that as a moving floor, and jitter on top. This is a guess, but it gives the real runs' two log lines.
A trace showed that three in four lapsed seconds had hard limits of 2.4 to 3.4 ms each way, with true errors mostly under 1 ms. The clocks were refused by a limit of our own, which the window does not need.

## Tried

30 nodes and 40 agents for 70 s (`tests/scenarios/sweeps/busy-hosts.toml`), seeds 1 to 8. The figures are the share of frames on air.

| Each on top of the first change | Waits up to 0.5 ms | Up to 1 ms |
| --- | --- | --- |
| Certify hard limits of up to 3.4 ms, and state that whole bound (chosen) | 99.1% | 74.6% |
| Nodes pass on the middle of their range | 97.5% | 73.9% |
| Three times the ration of probes to the conductor | 99.4% | 86.3% |
| Ten times. That would be 30,000 a second with 600 agents. | 99.97% | 86.6% |
| The conductor reports its load, and needy clients share up to 10,000 a second (chosen) | 99.3% | 93.7% |
| That, with a conductor that never abdicates | | 86.1% |
| That, with a limit of 3.6 ms. It did worse through a handover, and leaves no room for an anchor's error. | 99.96% | 95.6% |

The wide bound needs no assumption that the tight one does not. Each side of the range is one direction's delay, so a genlocked frame still fits its tick while both are under about 3.8 ms.
At first any range was taken. Under a one-way queue that put the estimate 3.3 ms out, and the frame off its tick. So it now takes queues both ways, or silence after a tight range.

Not built:

- **Kernel stamps on sending.** Receiving has them. On these machines packets wait in a tunnel's process, after the kernel's stamp.
- **A conductor that holds no frames.** A reference on an idle machine stayed usable in the real runs, so this is the next thing to try. But every handover would then move cameras, and readers find history by rank.

## Result

New seeds, 101 to 108, at aa3699c. No reading was outside its bound.

| Waits | On air before | After | Worst seed | Exposures split, of 16,800 |
| --- | --- | --- | --- | --- |
| Up to 0.5 ms | 76.7% | 99.98% | 99.9% | 331 |
| The same, and the conductor loses power | 69.9% | 99.2% | 98.2% | 2,493 |
| Up to 1 ms | 46.9% | 82.9% | 64.3% | 8,327 |
| Up to 0.5 ms, 600 agents for 45 s, seeds 1 to 4 | 91.6% | 99.94% | 99.8% | 864 of 1,800 |

At fa6cc7f the first two rows were 99.8% and 98.5%, with 781 and 2,995 splits. The milder `thirty-nodes-on-busy-hosts.toml` held on 5 of 8 seeds, and on all 8 at b9da595. That looks like chance: of seeds 1 to 64, 5 fail at b9da595 and 8 at 32c2a7a.

**Still weak.** Frames at the widest bounds miss their tick, so gaps have become splits. A handover adds about 1 ms for some seconds, which such a clock has no room for.
A busy conductor keeps office while one answer in 8 s takes under 4.8 ms. If no other node has the time at all, it gives way to a new era after 2 s without one.

With six cuts of the conductor in a minute (`conductor-cuts-in-a-cloud.toml`, seeds 1001 to 1400), 34 seeds have `unsynced` frames, and 57 without the wide bound. Either way about 45% break some promise, mostly by splits.
Each heir measures its rate over a few seconds of queues and can be 200 ppm out, so the beat drifts off the exposures.

On 4 of 1,600 more seeds, 40 readings were outside their bound, by up to about 0.5 ms. The allowance is the heir's *estimate* of its jump, and a clock that keeps its former line trusts it for 2 s.
It now leaves that line once the new one's estimate is outside it, which left 13 readings on the same 4 seeds. Announcing the hard limit as the allowance would close this, and branch far more often.

A machine two hops and 1.5 ms away can coast for 23 s behind a deep queue, and its floors speak after 29 s. Starting them from the first 8 s did not close that gap, and put the truth outside the bound more often.
