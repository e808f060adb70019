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

## What was tried
A new conductor that leaves every unsettled beat alone for 1.5 s: 40 of 240 shows split, where 43 had. That is within chance, so it was left out.

## What is left
That scenario cuts the conductor off 2 s into the take, before any beat has a rate. In 5 of 220 declared shows, the next conductor corrected one rate's beat before it had heard the other's cameras, or their sharing changed between two ticks of one exposure. One of those five split at the start, and was not traced.
The undeclared shows have one distant camera alone at its rate, with bounds of 2 ms. Its ticks then do not draw a sure party's, by design, and `check` asks for a declaration.

## Test
`first-beats-come-one-after-another` and `free-camera-is-heard-first`. The third and fourth fixes have no test of their own.

## Cost
A camera that joins a family of declared free-running ones waits about half a second, as the first of its rate does. Their own frames can fill more than four groups a period for as long as their encoders' delays differ.
