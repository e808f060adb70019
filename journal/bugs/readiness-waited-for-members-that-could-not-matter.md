# Readiness waited for members that could not matter

## Found by

A model that tested saving, after the changes to what counts as a copy.

## How it showed

A replaced seat waited for ever for a node that had been added for an earlier show. A node with a whole ring waited for ever for one that had started on a dead disk. After a rolling upgrade,
a node waited for a dead member as if it had been wiped.

## Cause

Members are now remembered, and an absent one was awaited however old its frames. A start now waits for its disk, so such a node is up and never answers. And a ring's identity is reckoned differently, so
peers took the upgraded ring for another.

## Fix

Peers name the members that they have not heard since they started, and whose newest frame is behind the horizon. Those are not awaited. A node that has lost nothing treats a member that says nothing for 10 s as absent.
An identity from an earlier release is not remembered.

## Test

`DiskFaultsTest.ANodeThatIsGoneIsNotAwaitedOnceTheRingsHaveOutlivedItsFrames`, `ANodeThatStartsOnADeadDiskKeepsNoWholeOneUnready` and `StoreTest.AnEarlierReleasesIdentityIsNotHeldAgainstItsUpgrade`.

## What was tried

Going by the age of a member's last word alone would pass over one that is cut off from the witness, and still saving.

## Cost

`CatchUpAnswer` has one more list. A node that is gone still shows as down, and fails `check`, until one of its name is started and drained. One that never saved a frame is still awaited.
