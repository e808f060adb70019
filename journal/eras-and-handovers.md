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
claims 46 ppm after eight seconds, so a strict 0.3 ms would begin eras at handovers that are in fact harmless.

**Who pays for a larger doubt** (5967516). Between cloud machines every handover's doubt is about 1 ms, so the fixed 0.3 ms was
short at each. What a group needs is only that any two certified intervals meet.

| Way | Result |
| --- | --- |
| A new era past 0.3 ms | On paper: every failover in a cloud would lose 1.4 s of every camera. |
| An agent amends its frames when it returns | On paper: some are already at a store, and entries never change. |
| One large allowance for all who are out of touch | On paper: a distant site has only 0.5 ms to spare after a minute. |
| An allowance sized to the seats' round trip, and those in touch add the excess | Chosen. `Lease.HandoversOverALopsidedPathLeaveNoBoundShort` fails without it. |

The first version added the allowance to the whole bound, which then reached 4.5 ms, and put only 79% on air in the worst cloud run
with two handovers. Counting the room that a bound keeps for a change of rate toward it gave 97%. It also summed 130 s of handovers, since
a node that is cut off renewed its clients' coasting, and so began an era at about every 17th in a row. Only answers that trace back to a conductor
renew it now, which makes it 81 s, and a hundred handovers keep one era again. The doubts about *rate* are not summed: they are some
25 ppm each, would come to milliseconds in such a run, and stay under the first clock assumption.

**Promotion** was built both ways. No node can know that the others are off, and two lines of one era drift apart without limit, so
5967516 always began an era. In the outside check that froze pictures for up to 6.9 s, and a recorder got 38 frames as `unsynced`: every
rightful promotion paid for a mistaken one. Continuing the era, with the other seats being down as a stated
precondition, left a wrong answer one mistaken command away. A *branch* gives both: a new number on the old line, from an instant 2 s ahead.

- A clock times each era by that era's answers alone, and lets the old estimator coast up to the branch. So safety rests on no announcement, and no message
  changed: an era's first epoch already says when it begins. Carrying the estimator across would spare machines behind standing queues, but a promoted node's reply does not
  say which line it descends from.
- The era goes by a frame's instant, not its capture, or one exposure could fall on both sides.
- A machine that is cut off must not meet the others on the same instants in another era: see [true order](true-order-across-eras.md#two-eras-at-one-instant).
- Writing the test found a second way to two lines: a seat carries the promoted era to a majority, which continues it. That majority now branches too.

**Branching when the allowance runs out.** On separate machines with 1 ms paths, the fifth handover in 48 s began an era with a jump, and one node's
fault froze every picture for up to 5 s. Simulated with `cloud = true`, 8 cameras and six cuts of the conductor 12 s apart, on 40 seeds:

| Rule | Seeds that fail | Timely frames withheld | Exposures split |
| --- | --- | --- | --- |
| Jump | 40 | 55,557 | 17,151 |
| Branch, and clocks keep their estimators | 32 | 6,756 | 12,464 |
| The same, but sooner: an agent's bound is taken as at least 1.5 round trips (chosen) | 20 | 4,217 | 6,147 |

A flat limit of 1.5 ms on the allowance did the same there, but made a LAN branch for no gain. With fresh estimators, all of 8 seeds still lost frames. An elected branch is announced ahead and takes the next number, which does show what it
descends from. The failures that remain are those of [a young clock in that cloud](two-hops-in-a-cloud.md). Two later changes, for distant sites, took the last row to 24 seeds and 5,193 frames. Such a site now takes a handover from the
new conductor itself, since a follower's answer carries two doubts: with 3 ms declared and nine handovers, 30,436 withheld frames in 32 seeds became none. And it keeps its
usual allowance through the notice, which took the seeds that split from 6 to 0.

**A distant site on real sockets** still failed `scripts/conformance handovers --seed 13`, which the simulation passed. A trace of every answer showed three causes.

| Seen | Cause | Rule |
| --- | --- | --- |
| A few `unsynced` frames at a handover | The new conductor's first answer had queued for 10 ms, so it narrowed only one side of a range that the handover had just widened: 2.66 ms. | The site also waits, within the same second, for an answer at most 1 ms slower than the idle round trip. |
| The timebase's rate stepped by 60 ppm at one handover | The successor had 5 s of measurement, and a rate is the slope from its first anchor. One answer that queues for 0.5 ms tilts that by 56 ppm in a test. | A baseline starts again from a tighter anchor in its first 0.3 s. |
| The ticks then walked 2 ms off, and 1,226 exposures split | A new conductor fits beats afresh, which took 10.5 s in that show, and each lasted 7 s. | Left to the beats. |

The guess that failed was that the allowance alone left no room. It leaves 0.7 ms, which is enough on an even path, except in the last half second
before a branch, where one run still split 10 exposures. Branching one handover sooner would leave more, but each
branch parts a machine that is cut off from the others. A least-squares rate was not tried. In the simulated cloud with six cuts, the first two rules changed nothing
beyond chance: on 2,700 seeds, 401,837 withheld frames became 394,246, and runs with a reading outside its bound 22 became 10, though the first 1,200 seeds alone went the other way.

An outside check also found that a majority
which heard of a mistaken promotion jumped above it, and that a B-frame could leave before the branch and lose its reference after it.

**The old line stands in.** On a busy machine that site still lost its lock for seconds, and eras branched at nearly every handover. Simulated with seats 1.3 ms apart,
nine handovers 8 s apart, and up to 2.2 ms of jitter each way at a 40 ms site, on 24 seeds. The last column is `sweeps/conductor-cuts-in-a-cloud.toml`.

| Each added to the last | Seeds with `unsynced` frames | Frames | Branches | Withheld in the cloud |
| --- | --- | --- | --- | --- |
| Before | 24 | 2,237 | 70 | 19,804 |
| Go to a new conductor as soon as a view names it | 21 | 2,302 | 72 | 14,304 |
| Go by its answers, hurry near the limit, and let the old line stand in | 4 | 1,196 | 70 | 1,288 |
| A line that has been left coasts as in silence; the site's room leaves the allowance out | 1 | 72 | 48 | 2,625 |

The view came a second late, since its source was the node that had failed. Waiting for a clean answer was replaced by a plainer fact: a clock that ignores a handover is
just one that is cut off, which the allowance covers anyway. The needless branches came from counting the allowance twice, and from a free-running camera that passed for a member.

A fourth handover in 81 s cannot be promised one era. Real seats 1.2 ms apart announce 0.89 to 1.04 ms each, so three need 1.2 to 1.6 ms, and the site has about 1.1 once its
tick may be 1.1 ms off. With 0.75 ms for the tick, 2 of 24 simulated seeds split, and with 1.1 ms one does. Paying the allowance only while some agent is really cut off would need a roster of agents, and was not built.

What is left comes from the doubt about *rate*, which reaches 900 ppm at that site, since each handover adds to it and 7 s measures little away. Measuring each seat's crystal
apart from the line that it serves would keep it near 100 ppm. That is the next thing to try.

**An estimate taken for a limit.** With six cuts in that cloud (`tests/scenarios/sweeps/conductor-cuts-in-a-cloud.toml`), some readings were still outside their
bound. We had blamed the cloud's sudden slews. A trace showed a rate that moved by 240 ppm at a handover that announced 59. The new conductor announced
the error of its *coasting* rate, which assumes that a path's asymmetry is steady, and followers widened their *hard* ranges by only that. Those ranges
then closed in on a wrong time. On 600 seeds:

| A handover announces | Runs outside a bound | On air | In one group |
| --- | --- | --- | --- |
| Estimates of its doubt in offset and rate | 5 | 99.6% | 98.7% |
| The hard doubt in rate alone | 0 | 99.2% | 97.4% |
| Both hard doubts, for the allowance too | 0 | 98.2% | 95.7% |
| The same with no slews | 0 | 98.4% | 96.0% |
| The same with slews, and a range narrower than the least round trip is widened | 0 | 98.3% | 95.9% |
| Both hard doubts, for coasting too (1,200 seeds) | 0 | 96.8% | 93.6% |
| Hard doubts for ranges; estimates for the allowance and the coasting rate (chosen) | 0 | 98.3% | 97.1% |

The last two rows are on later code, and the three before them cap the coasting rate's doubt at 60 ppm. The second row is cheaper, but still passes an estimate off as
a limit. The third made a LAN branch within a hundred handovers. A sudden change of rate can still break a bound, as the first assumption says.

**A conductor that nobody can time** kept its lease, since beacons get through a queue that probes cannot use. A seat with no quick
answer for 8 s now ranks like a draining one. We had thought that if all are slow nothing moves, but with every link full one lucky
answer made a peer look better, and each handover cost the clocks their lock. The successor must now have had quick answers for 3 s on end.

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

## The resulting rules in full

| Who | Adds |
| --- | --- |
| Any clock | 0.3 ms |
| One that has heard of no conductor for 2 s | 0.5 ms, or 1.5 round trips between the seats, up to 1.5 ms |
| Those that follow the conductor | Whatever the doubts of the last 81 s of handovers together exceed that by; for the last 6 s, whatever they exceed 0.3 ms by |

A new **era** begins, with a jump, when no seat has both the time and two seconds' measurement of its rate.
It starts at the conductor's wall clock, or 10 s above every time that disks, agents and cursors report and above
[the old time as the wall clocks carry it on](bugs/a-second-blackout-began-below-an-output.md), whichever is later. If an agent or a disk that was out of reach later shows a higher era, or a time more than 5 s ahead, the conductor begins
another era above that. A probe's word counts only when a second one agrees, and not at all past a year ahead.

An era can also **branch**: it continues the old line and beats, so nothing jumps and no frame is lost. A machine that is cut off
meanwhile stays in the old era, and its frames leave in groups of their own. An instant's last 12 bits are its era, so two eras never meet at one.

| A conductor branches when | A machine behind a standing queue |
| --- | --- |
| The allowance would raise agents' bounds past 3 ms, or cost a distant camera its tick. Over 1 ms paths that takes about four handovers in 81 s, or one to three with such a site. | Stays locked |
| It is promoted, or hears of a promotion, or succeeds a promoted node that no majority backed | May be `unsynced` until a clean probe gets through |

Seats that restart wait up to 8 s to learn the time from a node that has no seat, but only if it is a member, which their clocks ask, and its bound is under 0.64 ms, which gives them the rate by then.
Before, they also waited for one that could not teach them, and pictures froze for those 8 s. Seats that only hear of a mistaken promotion branch from their own line. They once took it for overtaken, and jumped 10 s.

`framealign promote` makes a survivor lead without a majority, until one returns. It refuses while it can see a conductor or a majority,
unless given `--force`. The other seats may still be running out of sight, so the node leads an era whose number no other would choose.
Two halves that both conduct never share a group, and when they meet, the later era goes on. Their times drift apart meanwhile, and so does the order between them.
