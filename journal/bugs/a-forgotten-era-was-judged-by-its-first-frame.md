# Frames of a forgotten era were dated 6 s early

## Found by

A model that tested clocks and eras.

## How it showed

All nodes lost their disks and then restarted once more, while a machine was cut off. A replay with `keep_unaligned` dated its later frames 5.9 s early, with bounds of 1 ms.

## Cause

An era was dated by its runs' own anchors only if the view misdated its first frame. Both first eras began at the time of day, so the view was right about that frame by chance, and wrong after the next jump.

## Fix

Where the view begins with a first era, another era is also dated by its anchors if it has no line there and cannot be a branch of one.

## Test

`GroupTimes.SoAreThoseOfOneThatMissedALossOfAllDisksAndARestart`.

## What was tried

Only on paper: giving a lower first era the line of the view's. That would not help a forgotten era with a higher number, as on a cluster's second day.

## Cost

None.
