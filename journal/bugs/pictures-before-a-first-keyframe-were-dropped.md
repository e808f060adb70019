# Pictures before a camera's first keyframe were not saved

## Found by

A model that tested the libraries.

## How it showed

A camera that began half a second before a keyframe had no saved picture before number 30. The same befell the rest of a GOP after each restart of an agent.

## Cause

A live run must begin at a keyframe, so the library and the agent both dropped what came before.

## The attempt, which was undone

1de197b5 had the library send them, and the agent save them in an off-air run of their own, so each such start had two more runs. A model that tested it found three new bugs:

- With no fault, `record` joined those pictures to an earlier take, so an MP4 had pictures without their references. [That is fixed](a-late-manifest-joined-two-takes.md).
- It did so too when they came from a crashed agent's spool, since drafts do not say that their run follows a loss.
- If 24 cameras opened in mid-GOP and their agent crashed within that second, a complete output stood still for 10 s and falsely said `superseded`. The new runs were probably in no manifest yet.

Seven tests of whole shows failed as well, and passed only once their rig began its cameras at keyframes. In one, `LongAbsenceTest`, ten of the oldest frames lacked copies, which was not traced. A reviewer refused that change of workload.

`test_a_still_does_not_go_on_from_pictures_that_died_with_the_agent` also failed once while the change was in. The recorder fetched the 90 pictures before the keyframe, and nothing of the run that the keyframe began, which is the step that only this change had.
The cause was not traced. With all cores taken away at random for up to 1.2 s, it passed 52 times of 52 with the change, and 52 of 52 without it.

The pictures in question cannot be decoded, and `send` says that they were not taken. So the old bug was the lesser, and both the change and the rig's were undone.
A second attempt needed [spooled runs that are not joined to others](a-spooled-run-forgot-its-loss.md), and new runs that are listed before they are sent. Both now hold.

## Fix

The first attempt treated two cases alike. At a camera's very first start nothing can ever decode these pictures, so they are still left out. After an agent's restart, the library knows what became of the GOP so far:

| The GOP | The rest of it |
| --- | --- |
| Was all confirmed, and the publisher is `ingest` or the restart was planned | Goes on live, as before |
| Was all taken, so the nodes or the spool may have it | Is saved off air, and names the last frame that was taken. Readers join it only if they have that frame |
| Lost a frame, as a moving camera's does in any crash | Is saved off air, after a loss. A recording has it in `unwritten` |

The library opens that run only when such a picture comes, and opens a fresh one at the keyframe. So the live run begins as it did, and no rig changed.
Letting the agent go on air inside one take was rejected: it does so only at a keyframe that is not yet a draft, which after a restart could cost live outputs a GOP.

The second row needed no new field. An OpenCamera that has `follows` without `continues` meant nothing before, and an older agent drops such pictures as it did, which `finish` notices.

`send` still returns false for these pictures, since an encoder may take that as its cue for a keyframe.

## Test

`RestOfAGop` in virtual time, and `ContinuingPublisherTest.TheRestOfAGop...` for the library. `pictures_before_a_first_keyframe_are_not_saved` still shows the first start.

## Cost

Such a restart has up to two more runs, and the live one begins with only the last anchor.

## What remains

The second row [has since changed](an-open-gop-lost-b-frames-at-an-agents-restart.md).

A moving camera's GOP would stay whole only if the library kept the frames that are unconfirmed, and those for which there is no agent.
