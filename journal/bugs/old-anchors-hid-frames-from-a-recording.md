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

## The recording need not decide

Both twins want the same of a recording that ran when the take opened: all of it. So if a take's first frame is dated over 3.2 s before it opened, its manifest lists that span as `Guesses`, which recordings and their holds already reach back for.
A new field for the opening time would have needed the same in the lister, the copier and the nodes' holds. Doing it for every take would have made each run unusual, for frames that are only in an encoder's ordinary buffer.

`AgentsWord.ARecordingHasAllOfATakeThatOpensWithAnchorsFromBeforeItsStart` replaces the test that wanted those frames dated by their arrival, which would have misaligned the honest twin.
It cost 20 lines, and no state or named duration. A recording that starts while a pipe waits for its agent may begin a few seconds early.
