# A run that was wound back was named twice

## Found by
A model that ran real processes with lost disks.

## How it showed
A live output with instant pictures named a run from its start, long after it had named its first frames.

## Cause
Adding a camera again winds its place back to the start of the run. That place was noted as where the unnamed rest began, and the next add replaced the only record of how far it had really got.

## Fix
The rest begins where it had really got.

## Test
`CameraRelease.ARunThatWasWoundBack…`.

## Cost
None.
