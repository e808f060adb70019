# Excuses taken out of the checkers

**Problem.** Both checkers had gained excuses after failing runs, and each could hide a bug.

| Excuse | Now |
| --- | --- |
| A wait for a core excused any miss in the outside check, and the verdict said "holds" | The promise is inconclusive, and the suite exits with 3 |
| `shed` and `slow_output` were always true on a narrowed link of 1.6 times its cameras | That is an ordinary link. `shed` is false, and `slow_output` is true only of a frame that left in time |
| A `lost` gap of run 0 named every run | The outside check takes it for nothing. The simulator takes it only for runs that no store in reach can have had |
| An output's or the cluster's outage that was longer than the history excused all of it | Only what had expired by its end |
| An unsaved frame excused its neighbours at a recorder | Only its own bundle |
| After one death, an agent could lose 3 s in every later crash | Only until its clock has locked again |
| With two disturbed nodes, `slow_output` was true of a frame that left its encoder too late | It is false |
| A backlog could overflow at half its size | At nine tenths |

400 new explored shows, and the part `limits`, passed with these.

**What failed.** We also tried to owe a recorder every frame of a machine's long cut that was saved within `history_s` of its capture. `slow-encoders-behind-a-long-backlog` and
`backlog-trickles-in-as-the-history-runs-out` then failed, by about 40 GOPs each. Their backlogs are larger than the rings, and are sent oldest first, so they overwrite the live frames that came before them.
The recorder passes the backlog's end to save those. That excuse went [once the rings kept both](bugs/a-backlog-overwrote-newer-frames.md).

Owing a gap for each run also failed `output-closes-before-it-hears-of-a-run`, whose output is cut off for good and cannot learn the run's name.

**Softened tests.** A path that lengthens by 200 ms is back as the known issue `path_that_lengthens`, since it fails; a step of 100 ms passes, and is a scenario. The queue that stands through
every handover is back too, in a test that allows only that machine's `unsynced` frames.

**Left in.** A model's review found these. `slow_output` is accepted for any frame within a second of a brief outage,
and at a narrowed node without asking whether the machine could reach it. CTest skips an inconclusive `conformance.short`, and does not fail it.
