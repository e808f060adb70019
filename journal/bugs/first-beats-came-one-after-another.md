# First beats came one after another

## Found by
`scripts/conformance handovers --seed 90417` once split 3 exposures at a take's start, behind an encoder that held its frames for 2 s. [An earlier fix](a-new-order-of-beats-split-exposures.md) fitted that, and 600 simulated shows agreed.
We wrote that run's cameras as a scenario: a cloud, 60, 120 and 50 fps, a site 40 ms away, and takes that begin in an era with no beats. It split in 32 of 100 seeds with every camera declared.
So the earlier search had lacked the trigger, which is a rate whose first report comes later than another's.

## Causes and fixes
| Cause | Fix |
| --- | --- |
| A rate's first beat reaches back, and its ticks meet those of other rates, which can move both. The other rates' quick encoders had handed those frames over already, and their slow ones had not. | Beside a beat that is in use, a new one is [dormant](a-beat-went-stale-in-a-break.md) for its notice: its ticks go to the others, and draw none. |
| A camera that is declared free-running was heard first, and gave its rate a beat. The genlocked one then did not wait. Sound in packets of 20 ms can do that to 25 and 50 fps. | Such a beat counts as none, for any other camera. The next one reaches back. |
| A new conductor heard only the free-running camera at first, and moved an unsettled beat to it | It leaves a beat alone for 8 s, if all that it hears is declared free-running |
| An undeclared camera beside declared free-running ones had no room to move, which marks a beat as chance. So its ticks seldom joined another rate's. | It keeps the 0.5 ms that any tick has |

| Seeds that split, each row added to the last | All declared, of 100 | Only the free camera of 25 fps declared |
| --- | --- | --- |
| Before | 32 | 54 of 100 |
| The first and third fixes | 5 | 42 of 100 |
| The second | 4, and none at the take's start | 40 of 100, and 42 of 120 others |
| The fourth | not run | 24 of those 120 |

With takes that begin under settled beats, and two handovers, none of 100 declared shows split even before.

## A handover 2 s into the take
That scenario then cuts the conductor off, before any beat has a rate, and 5 of 300 declared shows still split. We guessed twice that the next conductor corrected one beat before it had heard the other.

| Way | Shows that split |
| --- | --- |
| It leaves each unsettled beat alone for 1.5 s | 40 of 240, declared and not, where 43 had |
| It leaves them all alone until it has heard each | The same 5 of 300 |
| **It keeps a declared beat's standing for its first 8 s** | 0 of those 300, and seed 96 passes |

In every one, the ticks were 0.7 to 1 ms apart, well within their reach, and had not joined. One declared camera bears nothing out, so the new conductor had called its beat a guess, and a guess draws a sure tick only 0.2 ms. That standing was kept only for settled beats.

## Three rates and more
Beats that came in one round, just after another, were all dormant, and so did not join each other. They now go to one of themselves. With four rates after a break, 10 of 12 seeds split at first, 1 before this, and none of 24 after.

## What is left
One of 220 declared shows split at the take's start, on an earlier build, and passed when we came to trace it.
The undeclared shows have one distant camera alone at its rate, with bounds of 2 ms. Its ticks then do not draw a sure party's, by design, and `check` asks for a declaration.

## Test
`first-beats-come-one-after-another`, `free-camera-is-heard-first`, `handover-before-beats-have-a-rate` and `four-rates-return-from-a-break`. The third and fourth fixes have no test of their own.

## Cost
A camera that joins a family of declared free-running ones waits about half a second, as the first of its rate does. Their own frames can fill more than four groups a period for as long as their encoders' delays differ.
