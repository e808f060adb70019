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
It has not been made. The library could reopen its slot as a run after a loss, which leaves the rig alone, but the agent must then keep the timeline, or the first live GOP starts with cold anchors. `ingest` has no rate or format yet for such pictures. And an open GOP's B-frames come after their keyframe, so they need a third run, or that keyframe must be held back.

## Test

`pictures_before_a_first_keyframe_are_not_saved`, which is expected to fail.
