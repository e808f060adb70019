# Frames with old anchors missed a recording

## Found by

A model that tested the limits.

## How it showed

Anchors that were a minute old gave 480 acknowledged frames, and a running recording had none of them.

## Cause

Any anchor from the last 20 minutes was believed, so that a paused agent would believe what had waited for it.

## Fix

The agent notes its own pauses. A first anchor from over 15 s before the camera can have been opened ties nothing, so frames are `unsynced` and dated by their arrival. That ends with the first fresh anchor. If it contradicts the old ones, they date no frame. An encoder that states a basis, as `ingest` does, has judged its own stamps.

## Test

`IntakeTest.AnchorsThatAreOldFromTheStartDateNoFrame` and the three after it.

## Cost

An encoder that really held its first frames and anchors for over 15 s before it opened its camera has them dated late, with no basis.

## Why no observer can decide the rest
An encoder whose anchors are 10 s early, and an honest one that has held its frames and anchors for 10 s, send the same bytes at the same times. Dating both by arrival would misalign the honest one, as in `IntakeTest.SoAreOldOnesThatCatchUpWithoutAJump`. A lower limit than 15 s only moves the doubt. `early_anchors_pass_for_buffering` shows the first, and `--rewind-s 15` gets its frames.
