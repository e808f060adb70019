# Recorders passed a take that began in a cut, in five more ways

## Found by

A model that tested the core.

## How it showed

Hundreds of saved frames were called `late`: if the camera's last take had been on another machine; and, at a recorder that went on from its cursor, if it had a `rewind`, if a node had restarted in the cut, or after a power loss of the nodes.
A recorder that was closed over 75 s into the cut named nothing.

## Cause

- For a released camera, stores told only of its last machine's silence.
- A cursor did not say that its output had caught up, so it was a replay again.
- A recorder kept the first date that it was given for a silence, which may be a node's restart.
- Only a recorder that remembered a silence waited for an agent that was still asking for the name.
- For an unknown camera, stores told of a silence for only 75 s.

## Fix

Stores tell of any machine's silence for a released camera too, say when a name is only asked for, and say for as long as it lasts that some machine is missing. A recorder takes the earliest date, and its cursor says that it records.

## Test

`IdleCamera.ARecorderWaitsThoughTheLastTakeWasOnAnotherMachine`, `ARewoundOutputThatHadCaughtUpStillWaitsWhenItIsResumed`, `ResumedRecorders*` and `ARecorderThatIsClosedInALongCutCoversARunThatBeganThere`.

## What was tried

These were dropped on paper. Waiting for as long as a name is asked for would hold recorders at the history's end for an agent with no clock, so it ends after 10 s. Telling of an old silence in the existing field would stop older recorders for good.

## Cost

A recorder without `keep_unaligned` that has any idle camera stands still for 75 s when any machine dies. While a machine is missing, its last group has a gap of run 0 for each camera that no node knows. Presence and cursors have more fields.
