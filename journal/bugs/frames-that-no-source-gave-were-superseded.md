# Frames that no source gave were called superseded

## Found by
`sim --explore 1 --standbys --seed 120600021`.

## Cause
A complete output that goes on without a silent source takes the standby from its next keyframe. When the first source's backlog came, all of it was `superseded`, since the standby's run spanned that time. The exposures before that keyframe were in no group, and `superseded` keeps a loss from `finish`.

## Fix
When the picture leaves a run that the output has passed, the run notes how many of its frames lie before the new picture. Those are `late`.

The checker's rule changed too. This output had rewound, and a replay does not wait for a machine that has a standby, so such `late` gaps are now excused if it started during that cut. `superseded` is still refused there.

## Test
The scenario `replay-passes-a-cut-off-source-before-its-standbys-keyframe`.

## What was tried
A list of the times with no picture, for all of a camera's runs. It called a standby's timely frames `late` while a new subscription awaited its first keyframe.

## Cost
A cursor has 8 bytes more for each run, so that an output which resumes in between knows that count too.
