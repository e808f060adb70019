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
