# Beats: one exposure, one integer, on machines that cannot confer

**Problem.** A group is all frames with the same instant, and each agent picks instants alone. Alignment needs only that the
window holds the interval. Keeping a genlocked exposure in *one* group needs more: every agent must compute the same
nanosecond, across frame rates, while holding views of different ages. One of them may have been cut off for a minute.

**What was chosen.** Ticks are integer functions of published segments. The conductor changes segments rarely and far ahead.
Rounding instants to a fixed grid, so that nearly equal beats would give equal results, was passed over on paper: two beats
that differ by d still split a share of d over the grid's spacing, and the promise allows none.

## Each part, measured by leaving it out

`tests/beat/fitter_test.cpp` with 100 seeds for each case, before snapping and the limit on sharing, which are described below. A cell counts the seeds with any split
(or, for the free-running show, with more than two jumps of the beat in ten minutes). Each variant changes one constant or line.

| Variant | Agent cut off for 65 s at the start | Cut off through 30 conductor changes | Mixed rates | Timebase steps 100 ppm | Lone genlocked camera | Free-running show |
| --- | --- | --- | --- | --- | --- | --- |
| As built | 0 | 0 | 0 | 0 | 1 | 0 |
| Corrections 4 s ahead, not 80 s | 78 | 97 | 0 | 0 | 1 | 0 |
| Each family corrected on its own | 0 | 100 | 93 | 100 | 11 | 0 |
| Corrections step, and do not glide | 0 | 0 | 0 | 4 | 1 | 0 |
| Other families have no say in who is genlocked | 0 | 0 | 0 | 0 | 69 | 0 |
| Always follow the best party | 0 | 0 | 0 | 0 | 1 | 97 |

The one seed that failed as built had a free-running camera that kept step with the other family by chance. With the longer
settling described below, all 100 pass.

## What went wrong on the way

- **A new conductor trusted its young fit.** With three samples a camera, it published a rate that was 12 ppm off and then had
  to take it back at short notice. The conductor-change case failed in 96 of 100 seeds. Now a correction needs an error three
  deviations beyond the fit's own doubt, and a new conductor assumes that some agent is cut off.
- **Single splits at corrections.** Two families switched segments 10 ms apart, and a shared exposure in between saw one old
  tick and one new. A correction now glides for a second, which also keeps it from crowding five free-running groups into a period.
- **Small shows.** With 8 cameras, two seconds of anchors leave the rate uncertain by about 15 ppm, so a correction soon follows.
  One that was published just as an agent was cut off split 9 of 100 seeds. Noticing the absence sooner and holding corrections
  back left 5 to 9. What worked was to settle later when cameras are few (4 to 7 s, not 2.5): 0 of 100.
- **The exploring simulator found two more**, in 5 of 600 drawn scenarios. A lone genlocked 60 fps camera lost the beat to a
  free-running one, and so parted from a genlocked 50 fps camera. And a distant agent locked its clock after the beat had settled
  without it. Cameras of other families now count as supporters, and agents report cameras that they cannot time yet.
- **Sharing by distance is not enough.** A path asymmetry of 1.8 ms under all the 25 fps cameras moved their beat 0.9 ms from the
  30 fps one, out of reach, and split every shared exposure (50 of 500). Families of one house whose periods have a common
  divisor are now snapped together. 60 and 59.94 have none, so they still depend on the reach.
- **Sharing chained.** A tick gave way to an older family's, which had given way to a third, and moved 1.3 ms in all. Free-running
  cameras then filled five groups in 15.5 ms. One step now reaches 0.4 ms and the whole move stays under 0.5, which leaves room for a
  tick to follow its twin.
- **Free-running cameras got in the way of both fixes.** One that passed for a housemate drew a genlocked family toward itself, and
  a slow one that passed a 120 fps party re-phased its beat. Snapping now prefers parties of several cameras, and a glide skips whole ticks.
- **"The largest family wins" does not hold still.** Sizes change, and a change would move instants under a cut-off agent. The
  oldest family wins.

## Twelve hours

`framealign sim scenarios/twelve-hours.toml` at commit 8dd52b5: seven rates, 86 handovers in one era, and all 29,251,924 genlocked
exposures in one group. The worst age was 1403.8 ms, as in its first 25 minutes.

## Larger shows, and what they added

The explorer draws a handful of cameras, and split an exposure in 6 of 1,500 scenarios (`--explore 1500 --seed 20000`). Shows of
25 to 120 cameras, written to be awkward and run on 40 seeds each, split far more often. Each has one fault. The table gives each change's effect
as it was made. After these changes the same 1,500 scenarios had no split. After the later ones below, and a change in how
faults are drawn, two split (seeds 20183 and 21450). Those have not been traced.

| Show | Seeds that split, before | After | Change |
| --- | --- | --- | --- |
| Distant 59.94, local 60 (`distant-drop-frame-meets-sixty`) | 21 | 0 | Extra reach |
| Distant 25, 59.94 and 60, local 60 | 16 | 10 | Extra reach |
| Three genlocked among 120 free (`three-genlocked-among-many-free`) | 4 | 1 | Settle after 11 s, not 6 |
| One genlocked camera at each of 24, 50 and 59.94, the last two among free ones | 18 | 9 | The same |
| The only genlocked 60 fps machines are down for 10 s (`genlocked-party-leaves-and-returns`) | 13 | 1 | The beat waits for them |

- **Extra reach.** 60 and 59.94 have no common period, so nothing in their phases reveals a path's asymmetry. The conductor
  publishes, in each segment, how much further a tick may go to join an older one. The first version spent the 0.5 ms that is
  kept for bounds to grow. It left 7 of 40, and those split cameras of one family, in seeds that had passed before.
- **A test had hidden the minority's splits**, by ignoring the first 40 s after the beat called itself settled. It now counts from that moment.
- **Settling later broke a seed that had passed.** A chance pair, 0.1 ms and 1 ppm apart, tied with the true pair at that moment. Cameras
  on one machine share a clock error, so they are now expected to agree more closely. Two genlocked cameras on separate machines,
  among eight free ones, still split 3 of 200 seeds (4 before).
- **Waiting for a party.** The first rule, "nobody has half the old support", left 5 of 40. The likely cause is a free-running camera near the house's
  rate, which other families support. The beat now moves only to a camera on the old line, or to a party nearly as large.
- **Snapping went too far.** It moved a beat by the sum of two bounds, most of which is allowance and not error. On a LAN, a free-running
  camera drew 24 and 50 fps 0.83 ms apart.
- **Room for distant cameras was room for impostors.** In real runs of `scripts/conformance`, a beat jumped 1.7 ms for 10 to 16 s and
  parted from its housemate. The tick is moved to fit distant members, and a distant free-running camera can pass for one. A
  simulation of that split 2 of 30 seeds. The tick now stays within the doubt of the best-timed member: 0 of 30.
- **A new era** began with no beat, and split 3 to 37 of about 1,690 exposures in a 25 s blackout run (six seeds). Carrying the beat
  across would need an agent to relate two eras' times. Instead frames wait for the first beat, which reaches back: 0 in each,
  with the same share on air. With encoders that buffer up to 1.1 s, one exposure split in six runs.

`choose_instant` took 47 ns for a genlocked frame of the oldest family and 219 ns for a free-running frame of the third, in a
loop of a million calls on the development machine.

## Reaching instead of guessing

Of 209 explorer seeds that split, nine in ten split between families. A snap had picked the wrong tick (25 and 240 fps meet every 0.8 ms), or a
beat had followed a free-running camera near the genlocked one, or 59.94 fps had drawn one of two twins away. Each change below adds to the last (9a83cd0).

| Change | Of those 209 |
| --- | --- |
| Every family with no free-running camera reaches 1 ms further | 111 |
| Families that cannot move go first in the order, and a tick follows its twin twice as far, with 59.94 fps last | 65 |
| No snapping for a family that can reach | 56 |
| A party of strangers has one vote; two cameras that disagree settle as late as three | 39 |
| Sure parties lead their house; the reach is 0.8 ms, so that a moved tick still fits a coasting clock | 43 |

Those seeds flatter any change, since it reshuffles the chances. The second row looked like a threefold gain, and on 8,000 unselected seeds
it gave 15 splits where there had been 19: a free-running family now came first, and set the others' rate and phase. The later rows fix that: 7 of the same 8,000,
and with the final reach 12 of 12,000 fresh ones (`--explore 12000 --seed 700001`).
Settling after 15 s and not 11 looked like a halving too, and gave 12 in place of 15 with a shorter reach, so it was left out.

## Sharing by doubt

One reach for all suited the explorer's small shows. On larger ones (`scripts/explore-venues 3000 --seed 500001`), 205 seeds split. It was too
short for a site that uses its declared 3 ms, and needlessly long on a LAN. Ticks also joined any quarter point, where mostly no camera exposes.
The view now says for each family which points are exposures, how far its paths may have moved them, and how far they may move. Each row adds
to the last, on an earlier form of that generator, which split 7.4% of its seeds with faults. These runs have none.

| Change | Seeds that split |
| --- | --- |
| Only exposures join, as far as both families' doubts; the best timed go first | 4.2% of 1,500 |
| Cameras weighted by their precision, and a lone party last | 3.5%, with new failures: one local free-running camera outweighed a distant party |
| Equal weights again; a machine's cameras vouch for or against each other | 2.3% |
| The phase that most members' paths allow (Marzullo); any family may snap to a surer one | 1.8% of 2,500 |

With the same 3,000 unseen seeds as above, 56 split. The explorer's own shows gained nothing: 10 of 12,000 seeds before, and 11 after.

- **Room is a trade.** Keeping 0.2 ms for bounds to grow let false joins push distant cameras off their tick, and 0.5 ms left true twins
  out of reach. A join now keeps 0.5 ms, and a snap, which is sure, 0.2.
- **A doubtful party draws others apart.** Putting it first helped two seeds of the explorer and cost 12 of 2,500 larger ones. It goes first only
  where there are two families.
- **Leaning the tick toward a lopsided site** took a one-family show from 6 splits in 100 seeds to none. With several families it lost more than
  it won, so it applies only to one.

A few genlocked cameras among free-running ones of their rate, on 60 seeds of 40 s with no fault:

| Genlocked | Free-running | Seeds that split, before | After |
| --- | --- | --- | --- |
| 2 on one machine | 30 machines of 4 | 18 | 0 |
| 2 machines of 1 | 30 machines of 4 | 22 | 3 |
| 2 machines of 1 | 11 machines of 4 | 12 | 2 |
| 2 machines of 1 | 60 machines of 1 | 13 | 13 |
| 3 machines of 1 | 60 machines of 1 | 1 | 1 |

## Meeting in the middle

We printed each split's ticks, rooms and bounds for 3,000 other seeds (`--seed 100001`), of which 71 split. In about a third, the younger tick could not reach a twin
that had room to spare, or lay between two and joined the wrong one. Another tenth came from the clock: a buffered frame was timed by a fix from up to a second
later, which widened a young clock's bound by up to a millisecond. Twins now form parties, likeliest first, and a party takes an instant that suits all its members.

| Change, each added to the last | Still split, of 100 seeds that failed before or in a first trial |
| --- | --- |
| Parties, more fixes kept, no snapping of beats that can move, and beats that may be chance go last | 31 |
| No snapping at all | 27 |
| The tick leans toward a lone lopsided camera too; nearer twins first; an immovable tick keeps 0.1 ms spare | 21 |
| A family shares at its fastest camera's rate, member or not (kept) | 20 |

Leaning with several families (22) and a wider margin (22) gained nothing. Without the rule for chance beats, a family of free-running cameras drew true twins apart.
Those seeds flatter any change. On seeds that were not tuned on, `scripts/explore-venues 3000 --seed 500001` went from 56 splits to 23, and
`framealign sim --explore 20000 --seed 600001` from 19 to 12.

The price is that a new family can move an older one's shared ticks, under an agent that is cut off. The oldest family also looks at the others now: with three families
`choose_instant` takes about 100 ns for each, where it took 54 to 97. With one it takes 35 ns, not 55, since the nearer point is tried first.

## A small move can be too much

`genlocked-cameras-declared-free` split about one seed in seven, for under a second, at times 16.7 s apart. That is how often a 59.94 fps tick passes a 60 fps one.
The guess was the suspect, but printing each fit showed it to be right. Any undeclared tick would move 0.5 ms for a twin's comfort. A lopsided site had
less than that to spare once the beat had drifted 0.2 ms, while the twin still had room of its own.

| Rule | Seeds that split, of 1 to 60 | Of 1001 to 1100 |
| --- | --- | --- |
| Any tick moves 0.5 ms | 6 | 18 |
| A tick never leaves its sure members' room | 28 | not run |
| It leaves that room only as far as a likely twin needs (kept) | 1 | 0 |

The hard limit failed because the declared 24 fps tick joined the passing one first, and the 60 fps tick could no longer follow. Other shows neither gained nor lost:
the same four of about 680 split (`scripts/explore-venues --declared none --seed 810001`).

## What is left

Among 60 single cameras, about four pairs keep step by chance for the first 11 s, and nothing tells them from the true pair. The promise could still
be met by keeping each boundary between two instants away from every such pair, since a window leaves about 3 ms of choice. That needs boundaries in
the view, and was not built.

Most of the rest have free-running cameras in a family. Either its one or two genlocked cameras lose the beat to one of those, or the family's ticks cannot move
the 1.5 ms to a distant twin without breaking the limit of four groups. An encoder's word that it is genlocked would settle the first, but is a setting.

A site that uses all of a declared 3 ms has 0.5 ms to spare, and the allowance for handovers between seats a millisecond apart is up to 1.5 ms. With nine
handovers 8 s apart, 10 of 32 simulated seeds split. Real processes did so on a symmetric path too (`scripts/conformance handovers --seed 13`, 134 exposures). No conductor there
lasted long enough to correct the beat, which [has since been fixed](a-few-genlocked-cameras.md#conductors-that-do-not-last).

## The resulting rules in full

Ticks of different families that may be one exposure take one instant. They are twins if they lie within 0.4 ms, and what lopsided paths leave
in doubt about each. Twins join, the likeliest first, for as long as some instant suits them all: the oldest family's tick, or the nearest to it that does.
A tick can move 0.5 ms, and up to 3 ms if its frames still fit and its family has no free-running camera. One whose distant cameras have less to spare moves only as far as it must. Declared ticks join first, and
move as far as their frames fit if nothing less will do. A tick that is surely genlocked keeps 2 ms of its room when it joins one that may not be.

Agents report each camera's latest exposure twice a second. Nodes pass a bounded sample to the conductor, which fits a line to
each camera. Families with one rate error are on one house signal: they share their corrections, so their coinciding ticks stay together.

| Cameras | The beat |
| --- | --- |
| [Declared](../docs/encoders.md#declaring-genlock) genlocked | Follows them, if most of a family's agree in phase and rate and another declared camera, of any rate, bears one out. Only a larger true party outvotes them. |
| Declared free-running | Ignores them, unless several keep step with the party that it follows. A family with no others joins no twins. |
| Undeclared, or mostly contradicted | Guesses: it follows the largest party that keeps step, and the house signal picks out a few genlocked cameras among free-running ones. |

The guess is in doubt unless its party has every undeclared camera of the family, or at least five. A camera alone in its family is in doubt
unless it meets the house signal or is the whole show. Each agent holds its cameras' stamps against the beat, and reports those that contradict their declaration.

| Stage | When |
| --- | --- |
| Nominal grid | Until about 0.5 s after a family's first report. Genlocked exposures can split. A new era finds its beats before it takes over, or else frames wait while they can still be on time. |
| Provisional beat | The phase is known. Cameras show as `starting`. |
| Settled | After 2.5 s with some 30 genlocked cameras; 4 to 7 s with fewer; 11 s with no genlocked majority, or a few cameras of unlike rates beside a house signal; 12 s at most while an agent has no clock |
| Routine correction | Published 80 s ahead, so an agent that is cut off for a minute chooses the same instants |
| Urgent correction | At least 2 s ahead, when ticks would otherwise be 0.4 to 2 ms off. A cut-off agent's frames then leave in groups of their own. |

A new conductor corrects nothing until it has settled too, which takes at most 6 s if the beat runs at the wrong rate.
If all of a family's genlocked cameras fall silent, its beat waits 70 s for them. A view holds up to 16 families.

**A provisional beat that hops.** Five undeclared free-running cameras made the beat hop every 2.4 s until it settled, as two chance pairs took turns as the best guess: up to 5 hops, and more than
one in 35 of 40 seeds (`ProvisionalBeat.DoesNotHopBetweenChancePairs`). Keeping the first guess cured that, but split `one-chance-match-outvotes-a-pair.toml`, even when ripeness still went by the best guess.
So the guesses are left alone, and a provisional beat just does not hop to a mere pair. It may still hop once, as it settles.
