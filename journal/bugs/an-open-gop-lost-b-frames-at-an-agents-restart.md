# An open GOP lost its B-frames at an agent's restart

## Found by
What was left of [saving the rest of a GOP](pictures-before-a-first-keyframe-were-dropped.md).

## How it showed
An agent restarted between two frames. The B-frames that are shown just before the camera's next keyframe were not saved, though all that they refer to was.

## Cause
The library saved the rest of the GOP off air, and opened a fresh run at the keyframe. A fresh run leaves out what is shown before its first frame.
The rest was off air because a live output joins a run to the last one that it saw end, and the dead agent's last run may have reached no store.

## Fix
The library opens one run, which names the last frame that was taken. The agent puts it on air at once if that frame is of the last run that the stores know. Joining them is then right: a live output either has that run to its end, or knows that it does not.
Otherwise the run is off air, and goes on air at a keyframe, with those B-frames.

## A second bug
A live output joined just such B-frames to whichever run it had last seen end. So it also gave a standby's first B-frames after the other encoder's pictures, if that one had closed cleanly. This was found by reading.
A run that goes on air with such frames now skips a run number. Outputs of every release take that for a run that they missed, which is the truth. They name it in one gap that covers no frame.

## What was weighed
A run of their own, with a copy of the keyframe, would overlap the live one, so complete outputs would call it `superseded` and a recording would begin a second file. A mark in the header has no room, and earlier libraries would not read it.

## Test
`RestOfAnOpenGop`, and `ContinuingPublisherTest.SoAreTheBFramesThatAreShownBeforeItsNextKeyframe`.

## Cost
After a crash, live outputs name the rest of the GOP `awaiting_keyframe`, where they heard nothing of it. Stores do not count those frames as a sign of life, or they would hold up a standby.
If another source came between, and the first keyframe has waited 700 ms for the name, the camera is live a GOP later.
