# The checker's excuses

Standbys, relays, second networks and CPU overload were built while the release was being fixed, and each brought excuses to `testbed/check`. Git merged most of them silently.
An excuse that outlives its bug hides that bug's return, so a model that wrote none of them judged each against the promises.

The method was to take out every doubtful one at once, and see what failed. That was the 550 scenarios, the explorations of CI, and 480 more drawn shows, of which 150 had sites.

## Removed

| Excuse | Why it went |
| --- | --- |
| `replay_may_pass`: a replay may call saved frames `late` if their machine was silent after every node restarted | The release fixed that bug, and a timer may not decide what is kept. |
| `died_in_its_spool`: nothing is owed of a frame that counts as saved after its machine died for good | `Ledger::write_off_spool` does that for spooled frames alone. This one also covered acknowledged frames. |
| `was_back_for_it`: a restarted output may say `missed` of a frame that was still in its encoder when it resumed | No show needed it. |
| `source_ended` is true of any displaced frame at a live output | That source had not ended. Live outputs no longer say it. |
| `false_declarations_agree`: undeclared genlocked cameras may split if two false declarations keep step | That is [an assumption](../docs/assumptions.md), but the splits last 2 to 4 s, and the excuse covered the whole show and every rate. About 1 drawn show in 1,800 had such a pair, and will again be reported as `split`. |
| `could_have_joined`, for copies in one rack | The release's `has_yet_to_join` is narrower. It asks that whole racks were out. |

## Narrowed

| Excuse | Was | Is |
| --- | --- | --- |
| A change of relays takes 150 ms and six round trips | Every frame of a show in which any relay had any fault. It also made `slow_output` true throughout. | Only frames of the second after a fault of that site's relays |
| A relay is cut off from the nodes alone | Up to 4 s | 2 s, as for any failover |
| `missed` and `unavailable` are true in a site's trouble | Every output there | Live outputs only |
| A camera need not recover if its source could never be seen | Either source | A standby counts only if it was on air |

Our guess that the third could go altogether was wrong. Without it, 6 of the 150 shows with sites failed, and the two that we shrank had a fault of the line. A live output sees only its relay, which has no history, so "it cannot tell" is the truth. A complete output talks to the nodes, and can tell.

## Kept

| Excuse | Why |
| --- | --- |
| A live output is owed no frame that is off air or displaced, nor a mark across a change of source | The other source gives that exposure, and `AirLog::check` judges the change itself. |
| `superseded`, and `late` for a spare frame, at a complete output | The frame is still named, and the other source's frame of that exposure is owed. |
| An off-air frame with a doubtful clock may be `superseded` | A wrong time can put it among the other source's. |
| A reference that was superseded does not make its B-frames undecodable | It goes to the decoder only. |
| An off-air run may begin between keyframes, and be numbered out of order | Both are how such runs are made. |
| A network and a node that fail within a second are two faults, and so are both networks | The promise is for any one of them. A rack's loss beside a network that was already down is still judged. |
| `slow_cpu` excuses `shed`, and the timeliness of all but the highest priority | Whole cameras are left out when something is too small. |
| A site's line that is too small excuses all of its cameras | Another output's may come first. |
| A retired node counts among those whose disks are lost | Its disk is no longer the cluster's. |

Three of these leave the checker blind, and are not proofs. It does not check that the cameras which fit play unbroken on a site's small line, or on starved nodes whose outputs all have one priority. And picture freeze is not measured across a change of source.

## The check from outside

The merge brought three changes to `tests/conformance` too. A reviewer accepted them by reading. They were not among those that we took out to see what failed.

| Rule | Was | Is |
| --- | --- | --- |
| A recorder goes on through a node's fault (`check_recorder_pace`) | Within 2 s | Within 3 s, if the group before the pause names the first frame that an encoder doubts. A recorder may wait for a camera. |
| When that pace is judged | In any fault of a node, even an unplanned lack of CPU | Only in planned faults. So a pause beside a node that was merely starved is not seen. |
| A live output changes era only in an outage (`check_eras`) | By when the groups were handed over | By when they were captured, which is one delay earlier |

## The explorer's budget

A show may take 5 million events, and 10,000 more for each camera-second. With lanes, the most that any of 479 drawn shows took was 24% of its budget, and the largest took 2.5 million events. So the budget stays.
The limit on CPU time is now 60 s for one step of virtual time, and not for the whole show, since only a handler that never returns escapes the budget.
