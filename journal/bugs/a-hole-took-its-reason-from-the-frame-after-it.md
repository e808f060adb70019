# A hole took its reason from the frame after it

## Found by
The part `files` of the check from outside, seed 40417. A machine was cut off for 12 s, and its encoder's times became doubtful near the end. Live outputs called 103 earlier frames `unsynced`, though recorders had them in groups. The simulator's checker excuses any clock during a cut, so it could not have seen this.

## Cause
A guessed instant errs early, so the frames before it may be named before they are due. To avoid a false `late`, that much of the hole was called `unsynced`, though nothing was known of those frames' clock.

Reading on showed a second case. A hole that ended in a frame whose era was over was all `unsynced`, also the part from before that era ended: 227 frames in `stopped-output-misses-an-earlier-eras-frames`.

## Fix
Before a guessed frame, those that are surely overdue are `late`, and the rest `missed`. A hole is `unsynced` only from where its era ended.

A hole between two unsynced frames is still called `unsynced`. That is false only if a clock locked and lost its lock again unseen.

## Test
`CameraRelease.ABacklogBeforeAGuessedFrameIsOnlyLate` and `AHoleIsUnsyncedOnlyFromWhereItsEraEnded`. `AHoleBeforeAGuessedFrameMayReachIntoTheSubscription` had demanded the guess, and now demands its exact gaps.
