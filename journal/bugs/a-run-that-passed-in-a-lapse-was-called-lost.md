# A run that passed while an output was away was called `lost`

## Found by

A model that read how gaps get their reasons, and then simulated it.

## How it showed

A live output was cut off while a camera was silent, and a whole run passed meanwhile. It called those frames `lost`, though a replay got them. It was commonest on a distant path, but 10 ms was enough.

## Cause

The output must name the run before the camera's next frame. The store's word of which frames came in time was sent after that frame, behind 1.5 s of others on a cold link. And frames that had come late stayed `lost` even with that word.

## Fix

A store sends its notices first when a live reader has missed a whole run. The output calls the rest of what a store offers `late`, if that store has run since before the run could have begun.

## Test

The scenarios `run-passes-while-a-distant-output-is-away`, `run-begins-as-an-output-is-cut-off` and `run-passes-while-an-output-is-away-and-a-node-restarts`.
Of 1,500 drawn variants, 176 failed before. Four still do, as they withhold timely frames of the next run.

## What was tried

An earlier note took the cause for missing knowledge, and asked for a new reason or for each run's times. The stores already told enough, but too late.
The first fix left out the run that the subscription began at, and distrusted every store once one had restarted. Each left a sixth of the failures.

## Cost

One more message as such an output returns. With nodes of an earlier release, or if both holders have restarted, such a run can still be called `lost`.
