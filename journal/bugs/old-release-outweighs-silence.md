# An old release outweighed a machine's silence

## Found by

Models that tested the core and saving.

## How it showed

With four nodes, after one had joined or restarted and an encoder had been restarted, a recorder did not wait for a machine that was cut off for 20 s. It called 960 saved frames `late`.

## Cause

An agent releases a name at every store that it has used, and the next take calls only three. A fourth so said `released` for good. The reader took the highest state, whatever run it spoke of, and `released` ranks above `silent`.

## Fix

A release counts only for the camera's latest tenure. A store that gets a later tenure's frames by repair forgets its release.

## Test

`CutOffMachine.AnOldReleaseDoesNotOutweighSilence`.

## What was tried

Swapping the two states' order was dropped: a store that missed a release says `silent` for good, and recorders would wait for it.

## Cost

None.
