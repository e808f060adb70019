# Measuring each node's crystal

## Problem

On cloud hosts whose conductor is cut off every 12 s, one show in seven [split genlocked exposures](bugs/exposures-split-after-handovers.md), and one in a hundred jumped to a new era.
We had read this as a fault of the beat, or as the price of each handover's jump. The conductors' log lines in one show said otherwise:

| Handover | 1 | 2 | 3 | 5 | 6 |
| --- | --- | --- | --- | --- | --- |
| The heir's doubt about the rate, ppm | 147 | 180 | 213 | 283 | 315 |

A clock measured only cluster time. Each handover widened every old limit by the heir's doubt, so a rate could be measured only over one term of office, and the next heir inherited the sum.
At 300 ppm, four seconds of queue in one direction add 1.2 ms to a bound. Yet no crystal had changed. Only the conductor's choice of a line over its crystal had, and the conductor knows that exactly.

## Options

| Way | Result |
| --- | --- |
| Tune the beat, or branch sooner | Tried earlier: 18 to 39 of 120 shows split, against 17 |
| A whole estimator for each node, with its witnesses | On paper. Floors need 100 probes a second to each node. |
| One more range of offsets and rates for each node's own clock, fed by the probes that were sent anyway (chosen) | 2 of 520 shows split, and none jumped |

An answer now carries its two moments by the node's own clock, and the rate of its line. The first answer after a handover turns all that is known of that crystal into limits on the new line.
Roll calls, which only proved that a second node answers, now go to each node in turn, and nodes make them too. A probe of an agent or a node grew by about 48 bytes.

The same change cured three other bugs, which we had listed as unrelated.

| Simulation | Failed before | After |
| --- | --- | --- |
| A site 40 ms away, through ten handovers | 57 of 100 | 12 of 300, and none with the fix below |
| Seats hear of a mistaken promotion, and must keep their time | 5 of 199 | 0 of 399 |
| An uplink keeps a queue through five handovers | 1,078 frames withheld | None |

The last twelve had another cause. A clock turned to the new conductor, and an answer that was still on its way from a follower took it straight back, since any width beats one that has not been measured.

## What failed

Recalling the crystal at a clock's very first answers made `AConductorThatNobodyCanFollowGivesWay` fail on all 40 seeds. Clocks locked to a congested conductor on a second's memory, so it kept office, and they lapsed soon after.
A crystal now only restores a lock that the era's own answers gave.

## A young clock's past

A past moment was timed by the next fix, even if that fix had learned nothing. While the rate is in doubt by 500 ppm, its bound was then up to 0.14 ms wider than it had been at the time, on 14 of 100 seeds.
The fix before now stands if its interval lies inside the later one's.
