# A hole ended at a guessed instant

## Found by
[Finals day on separate machines](../finals-day-on-separate-machines.md), where overloaded nodes shed cameras whose clocks were also in doubt.

## How it showed
14 saved frames, of 4.9 million, were neither released nor named in a gap. Each was one of the first three after a live output had added its camera, and all were `unsynced`.
The checker counted 23,534. We took the rest for an echo, since one open debt keeps all later ones open until their gaps are forgotten. A separate count from the record found only the 14.

## Cause
A guessed instant errs early, here by 50 to 70 ms. For a frame in hand, the output allows for that. For the unseen frames before it, it took the hole to end at that instant, so the hole seemed to end before the subscription began.

## Fix
A hole reaches as far as the latest time that the next frame can have.

## Test
`CameraRelease.AHoleBeforeAGuessedFrameMayReachIntoTheSubscription`. A simulated show of unsynced cameras and changing picks did not have it, since its stores sent every frame from the last keyframe.
