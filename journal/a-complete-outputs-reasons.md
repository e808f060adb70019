# A complete output's reasons

## The problem

A complete output names frames that it has never seen, so it has no header to judge them by. Five rules guessed, and each was seen to be wrong.
Two of them hid a loss from `finish`, which counts `late`, `unavailable`, `expired`, `lost` and `agent_overflow`, and no other reason.

| The guess | What it said | What was true |
| --- | --- | --- |
| A hole before an entry with no good time has none either | `unsynced` | `late`. A run's `end` entry never has a good time, so a whole take could go unlisted. |
| A hole whose first 100 ms a spare had is all the spare's | `superseded` | `late`, once the spare had stopped |
| A node whose answer takes 2 s is silent | `unavailable` | `expired`. The answer was behind frames, on a congested link. |
| A fetch that comes back short shows a bad disk | `unavailable` | `expired`. The ring had turned between the listing and the fetch. |
| A hole begins where the output's reach is | `lost` | `expired`. The reach had passed all the holes before the next held entry. |

## What was chosen

- The first rule is deleted. A hole is `unsynced` only if the entries on both sides are of one era, and the first is already past a jump. A real show with rapid blackouts had 200 such frames.
  So is one of another era whose times are all before the subscription, since no group could have had it. That made `finish` fail in another such show.
- The second needs both ends of the hole. A standby's frames that were given in its place count too, as they do for frames in hand (`--standbys` seed 82200077 called those `late`).
- A node is silent only if no byte has come for 2 s. It answers in turn, so bytes on their way show that the answer will follow.
- A short fetch is `unconfirmed` until the stores have answered a later round, as a missing entry already was.
- A hole's start is bounded by entries alone.

A run that vanished from every node got its gap, but `finish` did not hear of it. It now counts as a loss of unknown size.

`unavailable` now means "could not be fetched", which is all that the output knows of a disk that lists a frame and does not give it.

## What was not chosen

Manifests list the spans whose times were guessed, so a hole inside one could be proven `unsynced`. But they merge, leave out small doubts and frames that never had a time, and end later than their last frame.
`late` is true of such frames too. It costs a `finish --accept-losses` for frames that no group would have had.

Dropping the 2 s altogether would leave a dead node to its link's limit of 3 s, and add a second to a recorder's pause.

## Numbers

| Show | Before | With the rule for silence | And for short fetches |
| --- | --- | --- | --- |
| `rings-turn-behind-congested-nodes`: frames called `unavailable`, of 424 that expired | 238 | 38 | 0 |
| `recorders_pause_behind_congested_nodes`: the same, of about 9,000 | 1,311 | 507 | 0 |

The checker then called the true `expired` a breach, since it did not count congested nodes among the things that hold a recorder back. It does now, and only for frames that are older than the history.

## Wrong guesses

- The check from outside had shown overwritten frames as `unavailable`, and we blamed a restarted node. The same command now showed `lost`, and the cause was the fifth guess.
- A test of an agent's overflow forbade `late`, and we took its failure for a cost of deleting the first rule. But the 200 frames that it wanted `unsynced` had been dropped by the agent.
- Three tests with real agents passed without the fix. An agent saves a few of a take's oldest frames early, which hides the first guess. `PassedBacklog` gives the merge its listing by hand.

## Reports that were no wrong answers

- **A frame 10 s off at a jump.** It showed in 1 of 6 real runs. The two cameras' frames of one exposure were members of two groups, one on each side of the jump, and their times of day were right to 0.016 ms and 0.002 ms.
  The script compared cluster times across the jump. A cut-off machine's frames are admitted until 4.15 ms past it, since the skip errs long, and at 60 fps an exposure falls there in one jump of four. That split is a known issue.
- **An unsteady encoder's `unsynced` frame.** 46 frames in a row came over three quarters of a period later than the quickest, as they do after a drop. The agent waited 750 ms, and called the first `assumed`. That label was true, and the seed has since passed with a longer wait for the next anchor.
- **A distant machine's `unsynced` frames after blackouts.** Its bound had really been 68 ms. 600 seeds of that show gave no false reason at the complete output.
- **Frames that are captured before the nodes start, after everything was stopped.** An output that goes on across the stop calls them `unsynced`, in 2 of 2 real runs. No clock measured that jump, so they cannot be put in order with what it has released.

## Real blackouts

21 real shows of 100 s had 19 to 26 stops of all nodes each, and 10 of them lost disks too. No output went back in true time, and no frame was dated outside its bound.
They showed [a backlog that was given up](bugs/keep-unaligned-gave-up-a-backlog-of-an-earlier-era.md), [a place that was lost](bugs/a-camera-that-was-added-again-lost-its-place.md), and the two proofs of `unsynced` above.
