# A reference outranks the median

## The problem

Two rules for the time of day were written apart, and met in one conductor.

- **The median.** One wrong wall clock had set every timecode in a show, so the time of day now moves only as most nodes' clocks say.
- **The house reference.** A node with `reference` in its settings reads GNSS or PTP time, and the conductor followed its own.

Put side by side, they gave a wrong answer. The median read each machine's own clock, even at a node with a reference, so the reference decided nothing. Reading the reference there was not enough either: with one reference among three nodes, the two plain clocks outvoted it. In `ReferencedDay`, whose reference is ten minutes from the nodes' clocks, timecodes were ten minutes off, and status named no fault.

## Options

| | Rule | What goes wrong |
| --- | --- | --- |
| 1 | A reference is one vote in the median | A lone one is outvoted by clocks that nobody vouched for. |
| 2 | The conductor's reference wins, if it has one | The time of day depends on who conducts, and steps at a handover. One wrong reference of three wins whenever its node leads. |
| 3 | **While any live node has a reference, only references vote** | A lone wrong reference is believed. The time of day returns to the plain clocks when the last reference goes. |
| 4 | As 3, but hold over for good once a reference has been seen | It needs a state that outlives conductors. The time of day would drift with one crystal, by up to 0.7 s an hour, and taking a wrong reference out of the settings would mend nothing. |

Only 1 and 3 were built.

## The decision

Option 3. Naming a reference is an engineer's statement that this clock is right, and the other clocks come with no such statement. It is also the same rule as before, over fewer voters: each beacon says whether its node's time is by a reference (`Status::has_reference`), and the median is taken among those. So three references outvote one that is wrong, and two that disagree leave the time of day wherever it lies between them. A reference that is unlocked, has just stepped or contradicts the round trips is not believed, and does not vote.

A node with a reference that cannot yet tell its error still counts as a voter, who sees none. Leaving it out would hand the vote to the plain clocks for the moment after each step, while its beacon is still about the old plan, and they would step it straight back.

## The cost

One byte in a beacon, and no new timer or state. If the only reference is lost and the nodes' own clocks are over 250 ms off, the time of day steps, and steps back when it returns. The usual set-up, in which chrony also keeps the machine's clock, has no such step, and the manual asks for a reference at each node.
A conductor of the last release does not read the flag, so references are only votes until it is upgraded.
