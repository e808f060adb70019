# Checks that were loosened

A fault test may change only if it was wrong, and then for one as strict. A model that wrote none of these changes judged twenty earlier ones by that rule.
It ran nothing, and quotes measurements that others made at f969bc18. Most verdicts rest on a summary of each commit and on [the checker's stated rules](../testbed/check/README.md), not on the checker's code.
A check counts as weaker unless it was shown to be as strict. The rows that say **Restored** or **Narrowed** were changed later, by another model, which ran the strict forms on the scenarios and on 740 drawn shows.

| What changed | Commits | Verdict |
| --- | --- | --- |
| A far output gets four more round trips at a run's start and after a stall | 6325f8af | **Still weaker.** It hides frames lost while TCP speeds up. The old rule failed none of 1,200 new drawn shows, and one of CI's 447 scenarios: `far-link-stays-cold-between-keyframes` loses 36 frames, though their keyframe left 165 ms before it was due, on a round trip of 128 ms. |
| A false "safe" is excused once every disk is lost, and for an agent's last second | bdb0c3fd, 34376275 | **Still weaker,** but [narrowed](bugs/simulated-agents-kept-no-note.md). It hides only frames that no note counts either: an agent's last 200 ms, or those of a machine that never returns. |
| A live output's `missed` is accepted unless it must have known better | 009fd69a, 6325f8af, bd9e4872 | **Still weaker.** It hides `missed` for a frame that a node had. The old rule failed 3 of those 1,200 shows, and six scenarios. |
| Four groups a period are not demanded where a path or a queue explains a wide bound | 7c71e254 | **Still weaker.** The old check asked too much of loose clocks. But the new one trusts the product's own bound, so a needlessly wide one excuses itself. |
| A clock is in doubt while every node's link has a queue after trouble | 7c71e254 | **Still weaker.** It hides a clock that could have locked, and its frames, for as long as the queues last. Without it, `era-begins-behind-every-nodes-queue` fails. |
| The expected failure for exposures that split after handovers was deleted | 7c71e254, 5c2c23b3 | **Still weaker.** It still showed, and its sweep's rule against a clock outside its bound went too. |
| Drawn shows and many scenarios need no timely frame | b76977ff | **Still weaker.** That is right for a show of only late cameras, but any other can pass with no live frame owed. **Narrowed:** 25 of the 60 scenarios that set the flag pass without it, and no longer do. The other 35 have live outputs and no timely frame. |
| A complete output is owed only what is saved within 2 minutes | e1d39978 | **Old check wrong, new one as strict.** An ordered output waits for its stated patience, and must still name what comes later. Drawn shows do not check a longer patience. |
| A wiped seat beside an absent one is no majority | cdefee9e, 1e373725 | **Narrowed.** For seats the old check was wrong, since a blank disk must not vote. Racks now count only if they can hold a majority of the seats between them. |
| The simulated operator promotes a node, and gives up drained ones | 4476ae3f, c7a31020 | **Still weaker.** It hides a cluster, and a `finish`, that wait for ever unless someone steps in. |
| A take's first frames are not owed while its rate may lack a beat | cdefee9e, dcd8c401 | **Still weaker,** except for cameras declared free-running. It hides frames that wait for a conductor, which no frame should. Without it, seeds 17 and 53 of `--edges` fail. |
| `late` is true within a far output's path, and `slow_output` has more margin while two nodes are slow | bdb0c3fd, 009fd69a | **Restored,** as to the second margin, which let an output be blamed for slow nodes. As to the first, the old check wrongly gave a frame no time to travel. |
| A group may come early by half of a queue that stands at every node | 592894bb | **Old check wrong, new one as strict.** Round trips cannot tell such a queue from an offset of half its length. Alignment and order still have no excuse. |
| After a long absence, two rings must keep half of the history, not three fifths | f8d1d3e3 | **Old check wrong, new one as strict.** Two rings of three, with two open segments in eight, are sure to hold only half. All that is past the reported horizon must still have two copies. |
| A sweep of ten seeds for heavy keyframes became one scenario, with another seed | 009fd69a | **Still weaker.** The simulated readers sleep less too, so it can hide an output blamed for a burst. CI does not repeat the 100 clean seeds that were reported. |
| 59 tests were deleted or renamed | 5382d3aa, 183a1e3f, d02fc0a6, 997f62bd | **Still weaker,** as not all were matched to replacements. A cut of six minutes rightly needs a longer patience. The hung encoder's test now covers an output that keeps unaligned frames. |
| The check from outside waits a recorder's whole patience, and accepts a spare's off-air frames | 997f62bd, 522a46a8 | **Still weaker, in part.** The old 90 s were wrong, being less than the patience. But off-air frames seem to be allowed and not demanded, which would hide their loss. |
| A late camera may have no row in `gaps.csv`, and the wait for alignment ignores `assumed` lines | 20ee850b | **Still weaker, slightly.** No row is right if no time was guessed, and a row is now checked more closely. But a guessed time with no row passes too. The ignored lines are about sound. |
| Expected failures left CI, and some kinds of drawn show never entered it | See [CI's time](ci-time.md) | **Still weaker.** CI draws `--edges`, `--recordings` and `--racks`, but not `--scale`, `--paths` or `--blackouts`. Nor does it notice an expected failure that changes. |
| A message with a changed byte need not encode back to the same bytes | db4368ea | **Still weaker, slightly.** The old check was wrong for structs that can grow. But if one encodes to fewer bytes, none is compared, which could hide a misread field. |
