# Two late takes got no gap

## Found by

`sim --explore`, seed 84000276, and seed 84300091 with `--standbys --sites`.

## How it showed

A complete output neither gave nor named the first frames of a run that had turned up late.

## Cause

- An encoder stalled for 54 s, through 40 restarts of its agent, and then filled a new run with its old frames. The output had forgotten the empty runs between. A run that begins before its spool's floor passed for one of those.
- A camera was dropped while its standby was on air. The standby's frames covered the subscription, so the output forgot that subscription at once. The first source then listed a take from within it.

## Fix

- The output keeps the highest id of the runs that it has forgotten. A later run is new, whatever its times.
- Where a camera has several open sources, a subscription stays until each has listed its runs through its end.

## Test

`stall-outlasts-the-runs-that-are-remembered.toml` and `take-turns-up-after-its-camera-was-dropped.toml`.

## Cost

Two numbers for each camera, one of them in cursors. A cursor of an earlier release that has forgotten runs goes by the floors alone.
A close still goes by the cover, or each would end with a gap of run 0. So a take of the other source that turns up after the close has no gap, though its exposures were given.
