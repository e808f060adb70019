# Replaced recordings lost their last seconds, or never ended

## Found by
Thirteen seeds of `sim --explore 1 --recordings --show-file`. Logging each version of each hold showed seven causes.

| Seeds | Cause | Fix | Scenario |
| --- | --- | --- | --- |
| 97500411, a loss | A recorder that waited for its unmounted disk passed for sound, so its past was not offered to the new folder. | A new folder always takes on what the old files are not known to have. The gateway no longer guesses. | `show-leaves-a-disk-that-was-just-unmounted` |
| 97500142, a loss | Another gateway set a hold back to `complete`, over its own gateway's later word. The last run then found nothing to write. | An amendment never goes above a later word, and leaves an awaited last run alone. | `show-ends-a-recording-that-never-began-beside-another-gateway` |
| 70, 248, 97500332 | Two gateways read an edit 50 to 200 ms apart, and that time stayed in a hold with no folder. | Nodes release such a hold once other recordings of its key have written its time. | `show-ends-a-recording-between-two-gateways-reloads` |
| 1153 | A renamed recording was given another's past, which its folder could not take. | It is offered only what that folder can. | By its seed |
| 97500152 | A folder that still had its last name's hold was taken for a successor's. | Only an open hold is a successor's. | `show-renames-and-ends-a-recording-on-a-read-only-disk` |
| 97500230 | Chunks in a read-only folder were awaited, though the new folder had those frames. | They go with the debt. | By its seed |
| 97500018 | The mark of a run's end came after the recording had ended, and a node counted it as a frame. | A complete hold does not lack one. | `show-replaces-a-recording-while-an-encoder-is-off` |

700 new seeds then showed three more, of which the first was silent.

| Seeds | Cause | Fix | Scenario |
| --- | --- | --- | --- |
| 98800350, a loss with a false "safe" | A hold's files "reached" past a camera whose encoder had stalled, so its heir began after the frames that came late. | An open run is behind from its last frame, unless its encoder is known to hold none. | `show-leaves-a-full-disk-while-an-encoder-stalls` |
| 98800297, a loss; 98600003, 98600174 | The old recording ended while only a hold with no folder had its cameras, and that recording left the show before it began. | The old one goes on until a real hold has them. | `show-changes-a-dead-machines-recording-twice` |
| 98800075 | A last run began by an answer from before its hold was trimmed. | An amendment makes that answer void. | `show-trims-an-ended-recording-before-its-last-run` |

97500228, 97500241 and 97500334 wait for a dead node that may have the only copy of some frames. Ending that wait would take a timer, so they stay, with 97500473.

## What failed
- The nodes' release first went by any hold's span. But a used folder's hold spans the time that it has passed over, so frames in no file passed for written. A test on real processes caught that false "safe", and the simulator did not. That leftover hold is now never released.
- A running recorder first offered its past at every look. Its `written_through` goes back when its last run begins, and a renamed successor was left owing 48 ms that it could not write (seed 30). It offers once.
- Keeping a moved recording going was first turned down, since a machine that is switched off before the new one begins then leaves its hold open. Seed 98800297 showed that the other way loses frames.

## Cost
A new `to` begins about 4 s before the edit, and further back if the old recorder was behind. An old recording that moves records twice for as long as the new machine is away.

With the first two of those three fixed, 400 further seeds lost no frame. Two ended with an open hold, one ran out of events, and one named 5 frames as `expired` that an older folder has. The last two fail on the old build too. The first of them [was a deadlock](finish-and-a-renamed-recording-waited-for-each-other.md), and the other is under "What is left". 300 new seeds of recordings by hand all passed.
Seven of the 1,100 new seeds with edits ended with an open hold. Each has a node that stays dead, but they were not traced one by one.

## What is left
In seed 98900298, and in 6 of 8 other seeds of its show, a machine is cut off for longer than the history when a recording moves. The new folder is owed that machine's time from its last watermark, since a run that nobody has heard of may begin there. A watermark trails the frames, so the old folder has a few later ones, and the nodes have let those go. `finish` calls them `expired`. This is from the seed's log and the code, and none of these cures was built.

| Cure | Why not |
| --- | --- |
| The nodes keep those frames | A ring grows from the first segment that a hold needs, so one dead machine would fill the disks. |
| `finish` forgives what another hold has `kept` | That also lists frames which were no part of that recording, so a true loss could pass. |
| The new folder passes over what has expired at its start | An expired frame has no time, so a backlog that a full disk overwrote looks the same. |
| A debt names each run's first frame that the old folder lacks | This looks right. It needs a new field in `Debt`. [The hold has it now](a-new-folder-called-written-frames-expired.md). |
