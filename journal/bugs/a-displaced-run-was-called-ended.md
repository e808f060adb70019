# A live output called saved frames `source_ended`

## Found by

Models that tested the core.

## How it showed

A machine was cut off, and its agent restarted, or a spare took its camera. A live output called the frames from the cut `source_ended`, though a replay had them.

## Cause

A later agent's run was taken as proof that the earlier run had no more frames.

## Fix

The rest of a run whose end has not come is `late`, which is true whether or not it has more frames.

## Test

`CameraRelease.TheRestOfARunThatANewerOneDisplacesIsLate`.

## Cost

The rest of a run that really died with its agent is `late` too.
