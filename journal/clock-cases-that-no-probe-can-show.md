# Wrong times that no probe can show

A certified error over 4 ms is a wrong answer. Each such row of `clock_study` was closed, or is shown here to look exactly like a
healthy case, except for one seed. [The manual](../docs/clocks.md) has the current figures.

**Closed.**

- *A quiet direction creeps while the other floor is steady.* The floors' sum is beyond any clock's reach, so its change counts
  against the quiet direction. The first version forgave that change whenever the other floor seemed to move, judged by a rate that
  the creep had already bent, and certified 180 ms at 50 us a second. It is now judged by the rate from before, and a larger doubt
  needs a larger move to be forgiven.
- *A quiet direction creeps while the other floor keeps moving.* This was taken for unclosable, and certified 17.9 ms at 5 us a second.
  It has a healthy twin, but that twin's crystal changes by 5 ppm, and no target asks for that case to stay on air. The quiet
  direction is now held to the course that the clock was on: past 2.2 ppm, its departure counts as doubt unless the floors' sum has held
  still all along (3c6992c). The price is that a moving floor *and* a change of rate give gaps: on air 3%, where it was 100%.
  Letting two steady minutes set a new course certified 36 ms, since a walking floor can cancel the creep for that long.
- *Short quiet spells on a busy network.* Their small steps put readings outside the bound on 8 of 15 simulated cloud runs with three
  nodes. A run is now believed only once it has lasted 20 s, or round trips are about to fail. Believing it only in the second case
  let the estimate drift 0.56 ms under a low floor.
- *Both floors walk.* Fresh seeds found 4.44 ms: the floors mirrored each other for three minutes, and their false rate was then
  coasted on. Floors that wander now lose what they showed, however long they had held: 3.08 ms. The first form of that fix also
  cleared the path's past, which hid a clock step from its check, and certified 5 ms for 50 minutes. The study caught it.
- *A hard limit closes in on a range that witnesses led astray.* Fresh seeds certified 12.7 ms for 4 s, just before the range emptied. A lock
  that was lost now returns only by a witness or by round trips alone (a0e04ca).
- *Queues with no sharp floor.* Both levels then float far above their floors, and their sum can hold still by chance. That put the truth up to 1.1 ms outside the bound on 7 of 40 seeds. The scatter of the
  seconds' lowest legs, beyond what a sharp floor gives, now counts as doubt, and no seed is outside. Their heights above the hull did as well, but took one step for scatter: on air 35 to 50% after a queue's end.

**Nearly closed.** *Both floors step, and the rate changes by 100 ppm.* Coasting ends when such a change could have reached 3.4 ms, not
after a fixed time. That took the row from 9 wrong seeds of 200 to one, at 4.49 ms for 5 s. There the floors' last seconds bent the rate before
the step in their sum was seen. Widening the range at every such step should close it, at a price to every congestion that ends in
one direction; it was not tried.

**Not closable.** All that a machine learns is the offset plus the delay going up, and the delay minus the offset coming down.
Add any function of time to the offset and to the downward delay, take it from the upward delay, and no stamp changes.

| Wrong | Its healthy twin |
| --- | --- |
| Two floors creep oppositely at 2 us a second | Steady floors, and a crystal that warms by 2 ppm |
| One floor steps, and the quiet direction creeps at 2 us a second | One floor steps and creeps, and a crystal warms by 2 ppm |
| Both floors walk, and happen to glide oppositely just as the rate changes by 100 ppm | Floors that stay within 0.65 ms, and a smaller change of rate |

The `Twins` tests in `tests/clock/estimator_test.cpp` build the first two pairs, and check that an hour of stamps agrees within
10 us while the true times part by over 7 ms. The third is the first by chance, on 1 seed of 200. The floors' sum
stays within 1.3 ms there, or the witness would be dropped. A tighter limit would catch some of those seeds, but the noise of an 80 ms
queue leaves little room for one, and it was not tried. Refusing young floors altogether would close that row, and put a gap
in every congested minute.

**The second row ended the quiet direction.** Two crystals' ordinary wander is 2 ppm, so an hour on air under a stepping floor and safety from
that creep exclude each other. It was first a setting, on by default, which certified up to 7.1 ms under a stated bound of 2.4 on 24 of 30 new seeds.
A default must be right, so the witness and its 200 lines are deleted, and the first three entries above are history. Steady floors now carry
a queue in one direction too. The price, on 30 seeds:

| Uplink congested | Error before, ms | After | On air before | After |
| --- | --- | --- | --- | --- |
| Steady floor | 0.13 | 0.91 | 100% | 100% |
| The same at a distant site | 1.63 | 1.71 | 100% | 96.7% |
| The rate changes by 100 ppm | 0.17 | 0.61 | 100% | 99.2% |
| The floor steps | 0.13 | 2.24 | 100% | 3.4% |
| The floor steps, and the downlink creeps by 2 us a second | 7.14 | 1.91 | 65.3% | 3.4% |

The error under a steady floor grew because the floors' noise is shared between both directions, though only one has any.
A queue that stands through several handovers now ends in gaps, since the floors need 18 s of one path to speak.

*A step of the machine's clock* is certified until a probe has shown it. On a clear path that is the next probe, since each is
checked as it arrives. Under standing queues a step looks like one floor falling, until the other has been seen to rise, which
takes three seconds of probes. Those moments are then withdrawn, for any frame that has not yet been timed.

**A distant agent that starts behind a steady one-way queue** sees just what it would on a longer path. `Twins` builds that pair too: the stamps are equal, and a clock that learns its round trip is certified 6 ms wrong.
One that is told its round trip does not lock. So `check` fails a distant machine with no `declared_round_trip_ms`. Status does not warn of it, since the learned figure is nearly always right.

A review found three holes in that. Nodes ignored the setting, and `check` did not ask them for it. Such frames were called `measured`, and are now `declared`.
And a near machine that shared a distant site's settings took its least round trip for the idle one at once, through any queue. It now drops a declaration that its round trips disprove.
We did not refuse to lock without the setting, which would take every distant site that works today off the air at an upgrade.
