# True order across eras

**Problem.** Kill all three nodes for 3 s, with encoders that buffer up to 2 s. A recorder went back 2.08 s in true capture time with no gap, and 125
exposures left in groups 10 s apart. An agent changed era when it *heard* of the new one, so one exposure was timed by the old era behind a fast encoder
and by the new one behind a slow one. A machine that was cut off meanwhile put its whole backlog ahead of everybody's later frames. Both checkers excused all this for two minutes.

| Way | Result |
| --- | --- |
| The new conductor takes the old time from agents' probes, and never jumps | On paper: one-way stamps give no rate, the beats are lost too, and a jump is still needed when no agent is heard. |
| A cut-off agent times its backlog again | On paper: it would save those frames, but entries never change, and some may be at a store. |
| An output finds the boundary from where cameras' logs change era | On paper: a camera that was off air puts it far too early, and everybody else's frames become gaps. |
| The conductor guesses the skip from its disk | On paper: short by the whole outage, whose frames would all become gaps. |
| Change era by capture time, after a notice, and let clocks measure the skip | Chosen |

- An era takes over 2 s after it begins, as a branch always did. Agents fit the new beats meanwhile, and keep the old clock and the old view.
- A frame's instant in the *new* era decides its era. Its capture time would differ between machines, and split the exposure at the boundary.
- Any clock that knows both times measures the skip, and the conductor publishes the first measurement. An output gives a gap to a frame on the wrong side.
- A live output had three rules for a change of era. It now has one: it stays until the next era's first instant is due, and it has released what it holds or owes.

`tests/scenarios/blackout-with-slow-encoders.toml` went from 98.6% of exposures in one group to 100%, with no `unsynced` frame. The price is in
`machine-is-cut-off-through-a-blackout.toml`: the 14 s that the machine captures between the jump and its return are gaps, where a recorder had them out of order.

**Wrong guesses.** With the checker's excuse gone, 2 of 1,500 drawn shows went back in time, both with a second blackout within 3 s. We had thought that one former
era was enough, but slow encoders still held frames of the one before it. And the second blackout took the view, and the measurement with it, so outputs now
measure the skip too. A frame that was `missing` after a drop at a new era had the same cause: one true moment had two instants.

One more of the next 3,500 failed. An agent that had started during the blackout timed its waiting frames by the new era, which put them among the old era's
last instants before anybody had measured the skip. An output now refuses such frames as soon as its own clock hears of the jump.

## Skips that nobody measured

A replay that started after a *second* blackout had no measurement of the first jump, and went back 9.96 s (`replay-after-a-second-blackout.toml`). And when slow links
made six eras follow each other, no clock locked to both sides of any jump. A recorder took that for two separate shows, let the new era reach back, and went back 0.4 s.
Both were one fault: with no measurement, everything passed.

| Way | Result |
| --- | --- |
| Agents and outputs hand their skips to the next conductor | On paper: nothing outlives a venue's power cut. |
| Agents report their spool's newest time, to raise the new era | Not built: a spool from another cluster would move this one. |
| Trust the wall clocks for the length of an outage | On paper: they may be hours apart. |
| Refuse all that reaches back, measured or not | On paper: a recorder that spans a power cut would lose 2 s more than it must. |
| Each batch in a ring repeats the skips, and an unmeasured one has an upper limit | Chosen |

The limit is the new era's start minus the latest time known to have been used. A recorder applies it to old frames only once it could have some from after the jump, so a
measurement that is on its way costs nothing. New frames may reach back as far as the last old frame that this recorder released. The price: if the cluster
dies, a machine captures on into its spool, and then loses power too, those frames are `unsynced`. They are probably in order, but nothing shows it.

A recorder can also drop a camera at an instant *between* two eras, where only guessed instants lie. It has by then released everything up to the change, so it owes that camera's frames
up to there too. 4 of 60 seeds of `unsure-clock-enters-an-era-before-a-drop.toml` left such frames unnamed, and none of 200 does now.

The limit needs "used" times that have really come, and a branch's epoch lies 2 s ahead. Counting it also made a majority jump, in 1 of 40 seeds, when it heard of a promotion
within the same millisecond.

**More eras than the list holds.** With 41 eras in a minute a recorder went back 0.3 s, and in another show 30 s. We had blamed a live output's crossing. In fact the list of 16 skips
had dropped the one that ended the first era, on which a machine was still coasting. A skip is only a stretch of instants that nobody may use, so a brief era's now merges into the next.

**A shorter notice.** A machine that has lost the old time is off air during a jump's notice, which took most such outages just past the 2 s allowed. It is now 1 s. A branch keeps 2 s, which cost nobody anything.

**An era begun twice.** A lone seat that lost its disk began era 1 again, 268 ms off, and clocks took that for a handover. Comparing the two times failed, since the first answer had waited through
the seat's pause. A handover now always announces some doubt, so none marks a second beginning.

**Skips that reach no disk.** With nodes that flap and come back with old disks, only agents knew that two eras had jumped, and a recorder went back 7 s (`skips-reach-no-disk.toml`).

| Way | Result |
| --- | --- |
| Agents hand their skips back | On paper: that races with their frames. |
| Each frame carries its era's skip through the spool and the stores | On paper: sound, but it changes three stored formats. |
| An output distrusts every era that has no skip | On paper: a branch has none, and would lose its frames. |
| Probes name the last era that jumped, and a new conductor that lacks its skip publishes a stand-in | Chosen |

The stand-in forbids everything between the last frame on the conductor's disk and the latest time in use. It is in the era's first view, so it races with nothing, and the real
skip replaces it wherever that is still known. The price in that show: two thirds of the recorder's frames are gaps.

## Knowledge that only grows

Of 400 other seeds of that show, 4 still went back in time, by up to 5.7 s. We had looked for a race in publishing the stand-in. In fact it was published and then *erased*: a paused machine
measured two jumps as one, and a measurement deleted every unmeasured skip that it spanned. So we drew shows of nothing but blackouts, lost disks and absent clients. 6 of the first 2,000 went back in time.
All were of one kind: where an output knew nothing, everything passed.

| What was unknown | Now | Scenario |
| --- | --- | --- |
| The jumps that a stand-in covered | A list never loses a skip to a measurement. An output works out the overlap when it judges. | `measurement-hides-a-lost-skip` |
| The skip of a frame's era, since the stores had no view | A recorder waits for the view of any era that it meets. | `recorder-meets-an-era-before-its-view` |
| That an era number had been used: two lines 11 s apart were both era 2 | The number of an era that jumps also counts the wall clock's seconds, modulo 255. | `forgotten-era-is-begun-again` |
| Whether an unlisted era jumped or branched | Only eras that jump are numbered 1,000 plus a multiple of 16, and a recorder refuses an unlisted one. | `frames-outlive-every-record-of-their-era` |
| That a recorder had already passed the jump | New frames must also follow what it released. | `recorder-has-passed-the-jump` |
| That a new era had begun *below* a coasting machine's time | The overlap belongs to the old era. | `new-era-begins-below-the-old-time` |

| Other ways to tell eras apart | Why not |
| --- | --- |
| Each skip names the era before it | On paper: sound for forked histories too, but it changes the ring's format. |
| Write each era to disk before it begins | On paper: no help with old or empty disks, and an election would wait for a disk. |
| Number eras by the wall clock alone | On paper: 31 bits last four years, and wall clocks may be hours apart. |

The price is that era numbers grow by up to 4,080 at a blackout. `skips-reach-no-disk.toml` now holds on 1,000 seeds.

**Wrong turns.** Letting the published measurement replace an output's own seemed to put every output's line in one place. But frames had been judged by the first, and 4 of 5,000 shows went back in time.
Making a live output pass through each of two quick jumps, for the references that it owed, let it wait 10 s for one that the next era had timed. Only the drawn shows found either. Of 10,000, two still do.

**Still open.** Those two: a recorder went back 7 s after some 16 blackouts in 40 s with lost disks, which we have not traced. And where a new era begins *below* the time of a live output, because the only seat
was paused as it started, that output hands over the old era's last frames late by the difference. If every node forgets an era, and the next begins below it, the latest time in use belongs to the forgotten one, and a skip's upper limit can be too low. That took three blackouts
in 7 s, with every machine and output cut off at the right moments. A rewind across a jump that nobody measured, or that was measured twice, can reach 10 s too far.
Two halves that both conduct are in order only to within their lines' drift.

## Two eras at one instant

A branch shifted its beats by `era % 4093` ns, and an agent that had just started inferred the branch from that shift. But two halves' beats drift through
each other, so instants met by chance, and a recorder lost a reference whose B-frames had left.

The plain cure is to order groups by instant and then by era. But outputs are promised strictly increasing instants, and that a frame has one instant at all of them,
so no output can break the tie by itself. The pair is therefore packed into the one number: an instant's last 12 bits are its era. That costs 4 us of each window,
cannot collide between eras that are under 4,096 apart, and deleted both the shift and the inference.

## The resulting rules in full

An era that jumps takes over 1 s after it begins. Frames captured before then stay in the old era, however long their encoders hold them.
A clock that knows both times measures the **skip** between them, and the view passes it on. A frame on the wrong side of the
jump would leave out of true order, so it gets an `unsynced` gap. (A complete output has since been let [give those that keep the order](bugs/frames-from-a-blackout-were-10-s-wrong.md).) That is the fate of what a cut-off machine captures until it returns.
If no clock knew both times, a recorder takes the skip to be as long as it can be. Old frames from over 1 s after the latest time that the new conductor
knew of then get gaps, and so do frames from before the new era began, if they would follow the old era's.

A subscription is a range of instants, and for a while after a new era begins, machines differ on the time. A frame of another
era that may have been captured inside the subscription gets a gap, so such a gap can name frames from outside it.
A rewind does not count the time that a new era skipped. The view lists the last 16 skips, and so does each batch in a ring.
