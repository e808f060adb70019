# A frame that came before its manifest hid the earlier ones

## Found by

`sim --explore --blackouts`, seed 110200310.

## How it showed

A machine was paused while the nodes began new eras, and a complete output started meanwhile. When the machine woke, the output began 3,640 frames into its run.
It neither released nor named 585 saved frames that it was owed.

## Cause

The run's times were of an earlier era, so they lay below the subscription's start. An output asks further back for such a run, but only its manifest tells its eras.
Here one frame was listed before the manifest. The output began the run at that frame, by time alone, and it never moves the start of a run that it has begun.

## Fix

If a run was begun without its eras, and its first owed frame is of another era and from before the start, an `unsynced` gap names all the frames before that one.
Runs of a newer era already had this gap.

## Test

The scenario `old-era-frame-comes-before-its-manifest`.

## Cost

The gap may also name frames from before the subscription. The frames are named, not fetched. Waiting for the manifest could fetch them, but it may never come. That was not built.
