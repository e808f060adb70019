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

**Still open.** A replay that starts after a *second* blackout has no measurement of the first jump, and nobody has one if no process outlived it.
A cut-off machine's frames can then come early. Six jumps within 10 s sent a recorder back 0.4 s in one of 2,000 further shows, which we have not traced.
If the old time has already lapsed, the notice only lengthens the blackout by 2 s. Two halves that both conduct are in order only to within their lines' drift.

## Two eras at one instant

A branch shifted its beats by `era % 4093` ns, and an agent that had just started inferred the branch from that shift. But two halves' beats drift through
each other, so instants met by chance, and a recorder lost a reference whose B-frames had left.

The plain cure is to order groups by instant and then by era. But outputs are promised strictly increasing instants, and that a frame has one instant at all of them,
so no output can break the tie by itself. The pair is therefore packed into the one number: an instant's last 12 bits are its era. That costs 4 us of each window,
cannot collide between eras that are under 4,096 apart, and deleted both the shift and the inference.
