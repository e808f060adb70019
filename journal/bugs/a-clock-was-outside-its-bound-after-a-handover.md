# A clock was certified outside its bound after a change of conductor

## Found by
The simulator, in a sweep of `tests/scenarios/sweeps/conductor-cuts-in-a-cloud.toml`.

## How it showed
With six cuts of the conductor in a minute, behind a cloud's queues, a reading was up to 0.5 ms outside its bound: in 4 of 1,600 seeds once, and in 1 of seeds 1401 to 3000 (1856).

## Cause
The allowance for a handover was the new conductor's *estimate* of how far it had moved the time, which assumes a steady rate. After a few handovers the rate is not steady, and clocks that had yet to follow relied on that estimate.

## Fix
For the 6 s in which a clock may not have noticed a handover, the allowance covers the hard limit. The sum over 81 s, which is for clocks that coast, still assumes a steady rate, as coasting itself does.
The clocks' first assumption no longer excuses a change of conductor.

## Test
`Allowance.CoversAllThatAHandoverMayHaveMoved…`. With `sim --explore 1600 --seed 1401` on that scenario, no seed reaches `clock_outside_its_bound`.

## What was tried
The hard limit for all 81 s made a quiet LAN branch within a hundred handovers, in 6 of 20 seeds of `Eras.AHundredHandoversKeepOneEraAndItsRate`.

## Cost
On those 1,600 seeds, frames on air fell from 99.97% to 99.93%, and exposures in one group from 99.13% to 98.90%. A show branches 1.4 times in place of 1.0, and 870 seeds have some split or gap in place of 767.

## A second cause: slews

Three of 1,000 such shows still had readings outside their bound, one by 0.6 ms for 4 s. The handover only exposed it. A host had slewed a clock by 50 to 90 ppm some 20 s earlier,
and the range of rates for the heir's [crystal](../crystals.md) no longer held the truth. An old limit, carried at that rate, overtook the true time. Fresh probes in its direction were all looser, so they counted as no news.
Only the other direction could contradict it, and on a 1 ms path that takes a further millisecond.

Each range now also keeps where its limits would be if the rate had stepped by 100 ppm. A fresh probe renews those. They widen the stated bound, but decide neither the lock nor the estimate, and do not grow in silence, where coasting assumes a steady rate.
Failures were too rare to compare ways by, so we measured each show's least margin from the truth to an end of a stated interval. Under 0.3 ms, the truth is inside the handover allowance.

| Seeds 1 to 250 | Least margin, ms | Shows under 0.3 | Mean bound, ms | Branches a show | Shows with a split or gap |
| --- | --- | --- | --- | --- | --- |
| Before | -0.62 | 7 | 1.43 | 1.02 | 1 |
| Readings and nodes' lines allow for a slew | -0.44 | 2 | 1.60 | 1.22 | 2 |
| Only readings do, and so does the former line that sharpens them (kept) | 0.30 | 0 | 1.57 | 1.02 | 1 |

In the second row, the line from before the handover hears no answers, and cut the truth out of the widened interval. Wider lines also made heirs branch more often.
Widening the ranges themselves was only worked on paper: it would cut coasting behind a queue from 45 s to about 26.

## What is left
Handovers are not its cause. Seeds 68 and 232 of 600 broke the bound, and by more readings with no handover at all. A simulated cloud host changes its rate by up to 100 ppm at once, where the clocks assume that this takes a minute, and a queue hides the change for some seconds.
With no handovers, 2 of 100 shows break the bound, and none does with steady rates.

We let the rate change by 50 ppm a second. None of those 100 shows then broke the bound. But with six cuts of the conductor, 9 of 40 shows failed in place of 1, with `unsynced` frames, split exposures and a freeze of 4 s. So it was not kept.
`Twins.ASuddenChangeOfRateBehindAQueueLooksLikeQueuesThatShift` gives the same stamps for a slewed clock and a steady one. So it is now an assumption, and the manual calls the bound conditional.
