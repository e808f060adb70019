# A lead-in was named `late`

## Found by
A check from outside, with no fault. A complete output with `instant_picture` dropped a camera with B-frames and added it again. In 9 of 219 adds it got `late` gaps for frames from between its subscriptions, and a stale instant picture. `finish` then called those frames lost.

## Cause
The reference of B-frames that have left is owed, whatever its time. A lead-in's B-frames passed for such, if the run was still entered from the first subscription. It stays so until that subscription is settled, which a later take puts off until it has been fetched. So it took an output that ran behind, and takes that end.
The reference was then named `late`, which broke the lead-in's GOP too.

## Fix
It is owed only if a frame of its own bundle has been released or named. `Merge.AnInstantPictureOfACameraThatIsAddedAgainIsFreshAndNamesNoGap` fails without that.
