# A screen that began quietly was recorded with garbled times once it moved

## Found by
A model that tested the clients.

## How it showed
A source of 30 fps began at two pictures a second. Its first 6 s of motion went into a file of 2 fps, 15 pictures to a timecode.

## Cause
A steady reading overruled the stated rate, even when it was a whole number of its periods.

## Fix
A start of under 7 pictures a second, on the stated rate's periods, has the stated rate.

## Test
`Retimer.AScreenThatBeginsQuietlyHasItsStatedRateAndAHalvedOneDoesNot`.

## What was tried
Taking any whole multiple would give holes to a camera of 30 fps whose stream states its 60 fields. A quicker change of rate would still have to wait for a keyframe.

## Cost
A camera that is truly so slow, and states another rate, needs `--fps`. A screen that states none is as it was.
