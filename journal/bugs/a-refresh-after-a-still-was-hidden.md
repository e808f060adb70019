# A refresh after a long still was hidden

## How it showed
A screen with intra refresh that moved again at a recovery point showed nothing for a whole refresh.

## Cause
A long still ends the run. A decoder takes a keyframe that begins a run to follow a gap, since live outputs are not told what a run follows.

## What was weighed
Telling them needs a field in every group, gateway and library. The stream's own frame numbers wrap, so they would pass one loss in sixteen.

## Fix
Live outputs already take a run that begins with no keyframe to follow on. So `ingest` does not mark that one recovery point. Replays know what a run follows, and tell their decoder.

## Test
`HeldStill.ARunThatGoesOnAtARecoveryPointBeginsWithNoKeyframe`, with `PicturesAfterAStill.NoneIsHiddenAtARecoveryPoint`.

## Cost
An output that joined during the still waits for one more recovery point.
