# When to continue the time, and when to begin an era

**Problem.** A cut-off agent coasts on the old conductor's line, with 0.3 ms allowed for a handover. A new conductor that moves
the line further makes that agent's bound false. A new era is always safe, but it costs every camera a second or two, and
behind a standing queue no agent can lock to it at all.

**Test.** `Lease.SurvivesAnyMixOfFaults` throws 150 random faults at three or five seats, one every 1.25 s on average, and checks
every 20 ms that all certified readings of one era agree within their bounds.

| Rule for continuing | Seeds with a disagreement | What was seen |
| --- | --- | --- |
| Any certified clock | 2 of 40, by up to 3.3 ms | A seat that had just restarted was certified, but had not measured the rate. It took over within "700 to 1,000 ppm", and each handover widened the next one's doubt. |
| The rate measured for 2 s, and the best seat stands | 4 of 400, by up to 0.6 ms | All at handovers that announced 1.2 to 3.1 ms of doubt |
| And no more than 0.9 ms of doubt grown while there was no conductor | 2 of 400 | But a plain 20 s without a majority now began a new era, in 400 of 400 seeds |
| The same with 2 ms, and waiting up to 5 s for a peer that knows the time much better | 0 of 400 | Chosen. The clock estimator also changed between this row and the last, so the gain is not this rule's alone. |

The guess that failed was that the estimator's bound could decide alone. It is a hard limit, and a very cautious one: a seat
claims 46 ppm after eight seconds, so a strict 0.3 ms would begin eras at handovers that are in fact harmless. What is left is a
stated limit: a larger doubt is announced and logged, but an agent that does not hear it can be wrong by the excess.

The same test found that a conductor which woke from a pause took its old line as exact up to the present. It now coasts from
the end of its lease.

**Rate.** Each handover adds a little rate error, and the estimator assumes at most 520 ppm. Each new conductor therefore leans 0.5 ppm
toward its own crystal, and announces that too. After 100 handovers the timebase is within 250 ppm of true time
(`Eras.AHundredHandoversKeepOneEraAndItsRate`).

**A new era's start.** It must be above every time in use, but wall clocks differ by hours and disks may be empty. So agents and
outputs put their newest time in every probe, and seats pass on the highest. That was not enough twice:

- A witness can be out of reach just when the era begins. The conductor now begins another era when a node or an agent turns out
  to be ahead. An output cannot cause that in a running show: its cursor may come from another cluster.
- A seat knew of era 3 from a view, but none of its times, and began era 4 hours lower. The epoch, which is a time, now counts
  as a witness.

**Time of day** was at first one offset, republished as it drifted. At 200 ppm that changes a frame's timecode by 12 ms a minute,
between a recording and a later clip of it. It is now a list of segments, like a beat.
