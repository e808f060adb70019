# The checker gave a dead output a reason that it never said

## Found by
`sim --explore 1 --buildings --seed 111000104`, which reported a false `lost`.

## Cause
All disks were wiped. A complete output then gave its `lost` gap of run 0, which was true: frames 0 to 108 were gone. It was killed for good 74 ms later, before it had come to that run. The checker lets a gap of run 0 stand for each frame of a run that the output never mentions, so it judged frame 112, which was saved after the wipe, by that reason.

The same show without the kill confirms it. The output then names frames 0 to 108 `lost`, and frame 112 `awaiting_keyframe`.

## Fix
That gap no longer stands for a frame which outlasted the wipe, if the output died for good and the nodes had lost copies before the gap. An output that lives is judged as before, and so is a `lost` gap with no such loss.

## Test
The scenario `recorder-dies-just-after-it-has-heard-of-a-wipe`.
