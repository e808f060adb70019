# Genlocked exposures split after changes of conductor on cloud hosts

The cause was that [handovers added up their doubts about the rate](../crystals.md). The first sections were written before we knew that, and the last says what is left.

## How it shows
`tests/scenarios/sweeps/conductor-cuts-in-a-cloud.toml` cuts off the conductor every 12 s. About one seed in seven splits exposures, for up to 2 s, whether or not the cameras are declared. About one in a hundred jumps to a new era.

## Cause of the splits
We printed every frame that missed its tick. The clock's bound was 2.5 to 3.1 ms, and the tick was 1.1 to 2.5 ms from the estimate, where the two may add up to 4.05. Each handover moves the line by the new conductor's error,
and nobody knows which way until the beat has been fitted again. The true spread of every group was 0.05 ms.

## What was tried

| Way | Seeds that split, of 120 |
| --- | --- |
| As it is | 17 or 18 |
| Correct a beat once it is 0.8 ms off, and not 2 | 21 |
| Hurry an undeclared beat as a declared one is, after 3.8 s or after 2 | 18; 18 |
| Branch sooner, at a bound of 2 ms | 23, and 5 jump |
| Give every clock only the bound that holds if its rate is steady | 39. Our guess is that the beat and the handovers then take the room that seems to be free. |

A declared camera could simply keep its tick while its interval contains that. This was only worked on paper. A frame is then no longer known to be within 4.15 ms of its instant, so a false declaration or a free-running neighbour could widen the group.
The camera's own cadence proves nothing more, since it bounds the frame's distance from the house signal, and the tick's distance from that is the very thing in doubt.

What could work is to move the proof to the output. It has each frame's interval, and can admit a held frame only if the union of the group's intervals is within 8.3 ms. The tick's error drops out of that test.
But the promise about an instant would then hold only for the group, and a frame that is refused costs its GOP, where a split costs nothing more.

## Causes of the jumps
A conductor gave up when no seat had followed it for 2 s and no answer had been quick. But a seat that is locked says that it has no time if it is too unsure of the rate to take over. So the only line that could be continued was given up, and a new era began.
A locked seat now counts as following. That cured seeds 1074 and 1075, and `busy-conductor-is-followed-by-unsure-seats` keeps the first. Waiting 15 s for any continued line cured them too, but failed `only-the-congested-conductor-knows-the-time`.

On 300 new seeds, 3 jumped both before and after. In each, the conductor was cut off 12 s after a branch, and the elected seat could not continue the line. We suspect that its bound on the rate was over 160 ppm, but did not trace it.

That suspicion was right. With crystals, none of 520 shows jumped.

## When a camera holds its tick

Two of those 520 shows still split, on one machine whose clock was about to lapse, with bounds of 2.8 to 3.9 ms. We worked through each way to cure that too.

| Way | Why not |
| --- | --- |
| A declared camera that was seen on its tick keeps it | A camera on its tick with a clock 2.2 ms fast gives the same stamps as one 4.4 ms late with a clock 2.2 ms slow. Holding the second puts it outside the window. `TrueAndFalseDeclaration` in tests/capture builds both. |
| Prove it from other machines' cameras | The proof passes through three clocks' bounds, about 2.7 ms in all, which is no better than the machine's own. |
| Hold, and let each output prove its group's width | Programs divide cameras among outputs and join their groups by instant, so no output sees the whole group. A frame that fails the proof would also cost its GOP. |
| Outputs merge neighbouring groups that fit one window | A frame's instant would then depend on who else is subscribed. |

A review pointed out that the first row's twins agree at one moment, but not in their past. So a camera that was on its tick now keeps it if the *coasting* line, carried from the last tight fix at 5 ppm, fits the window and leaves it within 2 ms of the tick.
That trusts no declaration. It rests on the assumption that a cut-off machine already makes, and the camera's cadence is evidence for it.

| The sweep with `cloud_wait_ms = [0, 0.5]`, 30 seeds | Shows that split | Exposures that split |
| --- | --- | --- |
| Crystals alone | 18 | 1.38% |
| And the coasting line (kept) | 15 | 1.09% |

We expected it to cure the plain sweep, and it did not: 2 of 300 shows split. In both, a handover with 1.5 ms of doubt came between the last tight fix and the frame, while the machine's uplink had a queue. That moves the tick against
every camera by an unknown amount, and the allowance for it takes 0.7 to 1 ms more. In a third show, two floors changed sides just as they do when a clock steps, so its past was rightly dropped.
`Twins` in tests/clock builds such a handover with and without a jump, and every reading is the same. Our first twins moved the heir's line at the handover, and were no twins: its crystal gave the jump away.

Such a frame takes the nearest instant that it provably fits. What was missing was a true label: status now names a declared camera that misses its tick, and `check` fails.

## Five groups in a period

This has the same cause, and no bug. Four windows of 8.3 ms hold every interval of a period only if they overlap by an interval's width. That allows a bound of 2.07 ms at 60 fps, and 1.55 ms at 24.
In the show that we had kept, every clock coasted behind the conductor's queue, and the fifth group came just as bounds passed 2.07 ms. In another, cameras at 24 fps were 2 ms away.
The checker called a clock well locked by its idle round trip alone. It now also goes by the frame's stated bound, where a queue or the path explains that.
