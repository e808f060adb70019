# The real recorder and the show file, in virtual time

## The problem
The simulator ran the shipped copier under a stand-in of 180 lines, and no show file. So the rules for when a recording begins, what it owes, when it ends and who succeeds it ran only in tests with real processes, at a minute each. Six known issues were edits of the show file, and each had been found by a model that tried it by hand.

## Options for code that blocks
`record` waits for the nodes in the middle of its decisions, at about ten places.

| Option | Why, or why not |
| --- | --- |
| Rewrite it as a state machine on `Host` | Ten more states in the code with the most bugs, and no way to show that nothing had changed. Not built. |
| A thread for each recorder, with a baton | Two trips through the kernel's scheduler for each of 40 waits a second. Not built. |
| **A fiber for each recorder** | The command runs line for line. A wait is a timer, and a kill unwinds the stack. It takes 90 lines, with the address sanitizer's hooks. |

## The seams
| Seam | Real | Simulated |
| --- | --- | --- |
| `CommandLoop` | `RealHost`, SIGINT and SIGTERM | A fiber, which looks every 10 ms |
| `RecordFolder` | MP4s, the lock, the archive, the bucket | Frames and chunks in memory, and the real bytes of `record.state`. A power loss takes back up to five unsynced checkpoints. A folder can be full, read-only, unmounted, emptied or archived. |
| `Shell` | Child processes and private files | Runs of `record`, and a map |

`ShowShare` is what `ShowRunner` was, less its thread. It runs unchanged with `Supervisor`, `Job` and `ShowHolds`.

**Still not simulated.** Payloads are stand-ins, so nothing makes MP4s, `gaps.csv` or an archive, and no write is torn. The planner and the command's parser are in the program that has libav, which nodes must not load. So the simulator builds each `Task` itself, and stops at a word that it does not know. Its operator calls `FinishInquiry` directly, with no `--show` and no word from status.

## Edits
Each edit is relative ("drop this output's second camera"), and is possible whatever came before. So the shrinker can leave any out, and it gets most failures down to one or two.

The checker does not know which folder should have a frame. It owes each camera from when a gateway has surely taken it on until an edit takes it out, and looks in all folders. So it outlived a redesign of the hand-over that was made at the same time.

## What it found in the code as it was
25 of the first 300 drawn shows failed, and one more met a mistake of the simulator's. Five known issues became scenarios of 0.2 s each, and each failed as its row said.

| Known issue | Symptom |
| --- | --- |
| `dropped_camera_of_an_archived_folder_loses_the_downtime` | 108 frames in no folder, and a false "safe". Seeds 110 and 166 shrank to its twin with `no_audio`. |
| `pulled_power_leaves_yesterdays_recording_owed` | `finish` never ends |
| `replaced_recording_runs_on_while_its_disk_is_full` | Frames in no folder. Seeds 146 and 263 shrank to the same with a read-only disk. |
| `backlog_is_left_to_a_full_disk` | `finish` never ends |
| `moved_recording_leaves_a_hold_that_nobody_owns` | Frames in no folder |

The checker did not find `emptied_folder_repeats_beside_a_silent_machine`, since two folders may share a frame. So the simulator counts those, and that scenario's test reads the count.

## What it found in the redesign
| Code | Seeds | Failed | Of those, with frames in no folder |
| --- | --- | --- | --- |
| [The redesign](debts-of-a-show.md), as first shared | 1 to 260 | 14 | 2 |
| After its first fixes | 1,001 to 1,200 | 5 | 1 |

The second count is by each seed's first breach. One of the 14 was a plain `no_audio` beside another recording, after which `finish` never ended. The last loss, a merge into a recording whose gateway was stopped, was fixed too. The waits that are left are known issues. The emptied folder's scenario went from 2,097 frames in two folders to 106. CI draws the first 40 seeds.

With recordings that are run by hand, 480 new seeds found nothing, with and without blackouts, edges, standbys and racks.

## What the stand-in had hidden
- Simulated clusters had the id 0, which `record` takes for no answer. No real recorder ever began, until shows with recordings got an id.
- The stand-in kept its end when it was repeated, and the command does not.
- The stand-in talked to the nodes before its recording began. Without that, [a known issue](bugs/finish-awaited-a-take-from-before-a-rollback.md) moved to another scenario, where it was traced.
