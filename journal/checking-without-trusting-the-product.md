# Checking a run without trusting the product

## The problem

The obvious checker takes the outputs' word: each frame is released or has a gap, so all is well. A cluster that gaps
everything as `late` passes that. So does an agent that takes no frames, and an output that never starts. The checker
also has to keep up with 75,000 rows a simulated second, and last for hours.

## What we built

It sees only rows from generators and viewers, and the times of faults. Going through the ways in which a broken
product could look perfect gave these checks. All but the `auto` one have a planted fault in `tests/check`.

| A broken product could | So the checker |
| --- | --- |
| Gap a frame with a plausible reason | Works out from the encoder's own hand-over times whether it was timely, and ignores the reason |
| Take no frames, which leaves no rows | Requires a row for every exposure, unless a kill or restart explains the hole |
| Subscribe late, or never | Hears the application's requests, and allows 1 s |
| Get stuck, then drop every camera at that point as it closes | Takes back the closing group's drops |
| Choose a short `auto` delay, so that little is timely | Counts the share on air against 1.4 s. This is a figure, not a violation |
| Blame a fault | Accepts only the spans in `testbed/check/faults.cpp`, and prints the share on air with no excuses at all |

Each camera has a ledger of recent frames, and each pair of output and camera walks it once. A frame leaves the ledger
when it is saved and every output has released or named it. Released frames and gaps are kept as ranges, so a repeat is
still caught long after. The alternative, storing the record and checking it afterwards, is simpler, but 25 s of
`scenarios/kestrel-failover.toml` already writes 211 MB. `framealign verify` runs the streaming checker over the files,
so there is one set of rules.

## Measured

On one core of a busy 32-core machine:

| | |
| --- | --- |
| `framealign verify` on that record, 2.07 million rows | 0.8 s of CPU, 36 MB |
| Checker, generators and viewers, as a share of `framealign sim` (by `perf`) | 8% for the reference show, 4% at ten times its size |
| Peak memory of a whole simulation with 28 cameras, 7 outputs and a stall every 5 s | 257 MB over 10 minutes, 262 MB over an hour |

## What we got wrong

- **Naming the gap's reason when the frame is judged.** A frame is known to be withheld once the output has passed it,
  but its gap may come later. The live verdict said "a gap (slow_output)" and `verify` said "no gap" for the same run.
  The count is now taken at once, and the explanation when the frame's account closes.
- **Any later fault excused a missing gap.** Accounts stay open for minutes, so a double disk loss near the end would
  have excused a frame lost near the start. The fault must now begin within 90 s.
- **Writing off an output after any endless fault.** A recorder that is throttled for good still catches up, and its
  frames would have counted as out of order. Only a dead one is written off.
- **True time as a recorder's position.** We took a recorder's frames to come in the order of capture across cameras.
  After a new era they do not: a frame that was still in its encoder follows later ones from the old era. Random
  scenarios found this.
- **Four groups a period at 25 fps** cannot be met: four windows of 8.3 ms cover 33 of its 40 ms. A period over 21 ms
  counts as several.

## What it cannot see

The record has no requests, so `verify` is weaker than the live check on late subscriptions. A subscription's ends are
instants, which the checker maps to true time through nearby frames, so frames within about 10 ms of an `add` or `drop`
may go either way. For a camera whose clock is in doubt, that is 1 s.

## Excuses that the design did not allow

Each excuse was held against the design's rulings once more. We put each narrowing behind a switch, ran every committed scenario, 3,000 drawn shows and 600 with `--paths`,
and for each new failure turned the switches one at a time. Drawn shows seldom have a frame at the edge of a rule, so we also wrote 17 shows that do, and ran each on 16 seeds.

| Excuse | Verdict | What it had hidden |
| --- | --- | --- |
| 200 ms more after an outage | Removed. It was TCP's timer, which is ours to hide. | A frame with the outage and 120 ms to spare was lost, in 4 to 16 of 16 seeds. |
| 600 ms for a lossy queue; 400 ms on a narrowed link | Removed | Nothing in the simulator. With real packets, a short uplink's first camera missed a delay of 500 ms. |
| Two nodes with an ordinary queue or loss are down | Removed. Frames get the time to cross it, and a clock has not been measuring meanwhile. | 2 of 600 with `--paths` |
| A small or throttled uplink excuses all its cameras, and their saving | Narrowed to the cameras that do not fit, and to a backlog of over 60 s | A camera that fitted was late, in 1 to 14 of 16 seeds. |
| A node's fault, on an output's short link | Removed, but where the nodes' links set the output's share, which then really shrinks | 1 of 16 seeds |
| A doubtful clock excuses any gap | Narrowed to `unsynced` | The throttled uplink above, whose own queue had excused its clock |
| 5 s for a machine to resume | Narrowed to 2 s. A new agent keeps 5 s: it holds frames while its clock locks, so they are `late` by the fault of that clock. With 2 s for it too, 13 of 3,000 failed. | 1 of 600 with `--paths` |
| 3 s to find out that a link is too small | Kept. Such a link is one of the design's own excuses. | |
| One of two nodes down, or no majority | Kept, as the README's limits say. The second checker owes frames from a lone node. | |
