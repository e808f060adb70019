# A random stream for each part of the simulated world

## The problem

One generator fed every draw in the simulator: each packet's jitter and loss, each torn write, and each id that a process chose.
One more probe anywhere changed every later draw. So a correct fix could fail an unrelated test that had passed by its seed, and two working fixes were left out for that reason.

## The options

| Option | Verdict |
| --- | --- |
| A stream for each computer | Too coarse. A node's probes and all its media links would still share one. |
| A stream for each process, disk, direction of a connection, and pair of computers that exchange datagrams | Chosen. |
| No state: hash the link and the time | Not built. A packet that leaves 1 ns later would draw anew, so it is less stable than counting packets. |

A stream is named by what it is for, and never by a global order of creation. A process is the nth of its name on its computer, and a connection is that process's nth to one address.
The order in which a paused process's timers wake has a stream apart from `Host::random`, so a new timer changes no id.
Timing still couples the parts: a message that comes earlier changes what its receiver does. That is the product's behaviour, and not noise.

## What the change exposed

It reshuffled every draw once. Of 3,334 tests in virtual time, four then failed. We had expected dozens. Each was swept, and each shows a real fault that its seed had hidden.

| Test | Seeds that fail | What happens |
| --- | --- | --- |
| A site 40 ms away stays locked through ten handovers between seats 1.6 ms apart | 57 of 100 | Its bound reaches 2.7 ms, and it loses its lock. |
| A young clock times the past as tightly as the present | 14 of 100 | A past moment's bound is up to 0.04 ms over the test's limit. |
| Seats that only hear of a mistaken promotion keep their time | 5 of 199 | No seat continues the old line. One begins a new era after 1.2 s, and time jumps by 5.5 s. |
| `one-chance-match-outvotes-a-pair` | 1 of 100 | Undeclared genlocked cameras split 11 exposures, 3 s into the show. |

No seed or limit was changed. All four became known issues.

Of the 36 known issues that are simulated, 33 still showed. One had already stopped showing. `replay_passes_a_paused_machine` shows on 1 seed in 30, so its test now sweeps.
`crash_on_a_failing_disk_repeats_pictures` had shown at one of its four crash times, and then showed at none.
