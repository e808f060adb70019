# A dropped camera was owed frames from after its drop

## Found by

A model that tested the core.

## How it showed

With two nodes down, a complete output dropped the cameras that it waited for. It called later frames `unavailable`, and `finish` failed for good.

## Cause

The drop came a nanosecond after the run's last frame, so the subscription seemed to reach into the missing stretch.

## Fix

A subscription is settled once its runs reach to within an instant's grain of its end, since no frame fits in between.

## Test

`Merge.ACameraThatIsDroppedWhileItsHoldersAreDownIsOwedNothingAfterTheDrop`.

## What was tried

Half a period of slack was rejected: a camera with uneven stamps could lose a frame there unnamed.

## Cost

None.
