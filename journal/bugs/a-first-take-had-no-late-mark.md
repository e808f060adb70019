# A first take had no late mark

## Found by
A model that started an output before a new cluster.

## How it showed
About half a second of frames were `late`, and no group had marked their camera. It showed in each of 20 runs.

## Cause
An agent that has the name and no run yet counted as opening a take only if the name had been released before.

## Fix
It counts for a first take too. One run then had 56 marks, where most had had 2.

## Test
`CameraRelease.ACamerasFirstTakeIsMarkedLate…`.

## Cost
Until the nodes have granted the name, there is still no mark.
