# A reload could not drop a dead machine's camera from a recording

## Found by

A model that tested the operator's tools.

## How it showed

The recording's other camera got no picture for 5 minutes after the reload.

## Cause

A camera is recorded up to the moment of the change, and the dead one kept the files from reaching that moment.

## Fix

From the change on, the output does not wait for that camera's machine if it is silent.

## Test

`Successor.ACameraThatIsToBeDroppedHoldsUpNoOther`.

## What was tried

Dropping at once whenever the files stand still was dropped on paper: if another camera holds them up, a healthy one would lose its end.

## Cost

None.
