# A few genlocked cameras in a free-running family

## Problem

The conformance suite split 653 exposures on seed 9102. The 25 and 50 fps family had two genlocked cameras and five free ones, beside 34 genlocked
cameras at other rates. We fed the fitter that suite's shows directly, with its elections and cuts. One seed in seven split, in three ways:

- A free camera that passed within about a millisecond counted as a member, and drew the tick along.
- A genlocked camera was distrusted because a free one of another rate shared its machine.
- A new conductor gave up the beat of cameras that were cut off, since it had never heard them.

## Choice

Other families were only supporters, worth at most one camera. Now those that keep step among themselves define the house signal, and a
camera with no close mate loses credence by how much worse than the best it fits that signal. A beat that fits the house is kept for 70 s
while somebody may be missing.

| Seeds of 400 that split | Genlocked at 50, free at 25 | The reverse |
| --- | --- | --- |
| Before | 51 | 51 |
| The house counts from odds of 10 | 12 | |
| From odds of 2 (kept) | 2 | 3 |
| The same, favouring the faster camera fourfold | 1 | 19 |

Favouring the faster camera only fitted the suite's habit, so it went. The final code also spares close pairs, which may have a signal of their
own. On 320 seeds that nothing was tuned to, 48 split before and 5 after. Three of those have one genlocked and one free camera.

The suite then split a second's exposures on seed 9104: the beat had settled at 7 s on a chance majority. A family of up to four cameras of
unlike rates now takes the full 11 s beside a house signal. In the first 15 s of 800 new small shows, 9 split, against 14; of the 320, 6 did, against 5.
What remains is mostly a free camera that matches the house in both phase and rate, or a lone genlocked one with a distant clock.

A weak house signal must not touch a family with a plain party of its own: that split one exposure in 3 of 200 mixed shows as they settled.

## One genlocked camera

The suite still split 101 exposures of a lone 50 fps camera among three free-running 25s (`scripts/conformance full --seed 12`). We drew that suite's shows
with a genlocked 50 and a free 25, and fed them to the fitter with modelled clocks: one election, or nine with an allowance of 0.6 to 1.2 ms. Two causes stood out.

- A lone camera's beat always ranked as chance. So 60 fps ticks joined a distant free-running 59.94 first, and left the 50 behind.
- A free camera that passed within 2 ms at nearly the house's rate drew the tick about 1 ms away.

| Change, each added to the last | One election: shows that split | Nine |
| --- | --- | --- |
| Before | 10.6% | 16.2% |
| A camera that fits the house is not chance | 2.0% | 3.3% |
| The house's cameras on its own machine judge it, where there are any | 1.7% | 2.9% |
| The camera that meets the house holds the tick | 1.0% | 2.4% |
| A beat keeps its rank while somebody may be missing | 0.5% | 2.0% |
| Narrowed as below (kept) | 1.3% | 2.1% |

Rows use different sets of 1,000 to 5,000 seeds. On 2,000 fresh ones of each kind, 193 and 300 split before, and 18 and 45 after.
`tests/scenarios/lone-genlocked-fifty.toml` split on 99 of 100 seeds, and now on one.

The first rules were too eager, and took `scripts/explore-venues 1500 --seed 2200001` from 13 failures to 18. Lopsided paths made one camera of a large party
meet the house by chance, and move the rest, so a sure party now keeps its own phase. Free cameras passed at odds of 2, so meeting the house takes 5. Odds of 10
lost more (1.8% and 3.2%). Those venues then failed on the same 13 seeds as before, 1,500 fresh ones (`--seed 2300001`) on the same 12, and
`framealign sim --explore 3000 --seed 2100001` on the same one.

What remains is mostly a free camera within a few ppm of the house, at a phase where a genlocked one could be. Across machines, 13 exposures also split by 60 us
as a new era's beats settled. That was not traced. One guess is that the order of beats, which has no start time, changed under a 2 s encoder.

## Conductors that do not last

A family with no majority takes 10.5 s to ripen, and all families settle together. Conductors that lived 7 s therefore never corrected the beat, and a handover's error
in rate walked the ticks 2 ms off. Settling every inherited beat after 5.8 s cured that, but young fits with wide bounds let free cameras in. So a conductor hurries only when
a majority's rate is four deviations from its beat's. Of 600 modelled shows with nine elections, these split:

| Rate error at each handover | Never hurry | Always | At four deviations (kept) |
| --- | --- | --- | --- |
| Up to 2 ppm | 13 | 61 | 13 |
| Up to 10 ppm | 73 | 85 | 58 |
| Up to 30 ppm | 326 | 129 | 137 |

## Right party, wrong standing

Three of 150 undeclared venues still split or filled five groups. We had taken that for the price of guessing, but in each one every beat followed the right cameras. What failed was the joining of ticks across rates.
To see more cases, we drew 1,200 venues with no faults, tiny frames and 3 s on air, which costs 0.15 s each.

| Cause | Change |
| --- | --- |
| One passing free camera on a short path shrank a lopsided party's doubt from 0.45 to 0.05 ms, so its twin was out of reach | Among outsiders, the doubt must hold without the best-timed member |
| Two sure parties were 1.35 ms apart, and free cameras let each tick move 0.5 ms | For another sure tick, one may move 0.95 ms. More would put five groups in a period. |
| A tick at 48 fps moved 0.4 ms for no genlocked camera, and quarters were then too far apart for bounds of 1.4 ms | The view says how far each family's free cameras let a tick move |
| A party that proved sure a second after settling waited 80 s for that standing | It waits 2 s, unless one of its cameras is missing |
| Distant cameras on separate machines are too blurred to vouch for each other | Two or more that share a sure family's rate count as sure |

Eleven of the 1,200 split before, 9 after the first three changes, and 5 after all. Each of those 5 has genlocked cameras that are alone on their machines, with over 0.35 ms of doubt about their paths.
In three, one such camera hides among free-running ones, and a free camera that passes by gives the same stamps. In the other two, the splits came in the seconds before the party proved sure, or where 60 and 59.94 fps cross.
On 1,200 venues that nothing was tuned to, 5 split before and 4 after, by at most 6 exposures each. So most of what is left is the guess itself.

The last change brought the five groups back, since two chance pairs then counted as sure and met halfway. A tick whose free cameras have room now takes the whole move.

## Twins, and a doubt that was missing

The guess is an assumption only if `check` says when it may be wrong. Twins with the same stamps tested that. For a lone 50 fps camera beside a free one that also meets the house, every split came with that doubt.
For two pairs, each of a near and a distant camera, it did not at 11 of 33 phases: those 3.2 to 5.7 ms apart. A distant camera's wide bound joined all four into one party with no outsider, though no tick could hold them all.

Doubting any party whose intervals do not all meet would also fail `check` for genlocked cameras whose stamps lag by a millisecond, and which split nothing. So a small party is in doubt once its own tick cannot hold a member. No tick moved.
