# An earlier build's recorder stood still for any dead machine

## Found by

A model that tested an earlier fix to how recorders wait, on real processes.

## How it showed

With the nodes upgraded and `record` not, a camera that had ended and an unrelated machine's death stopped the files. Ctrl-C left them short, with exit 2.

## Cause

Stores began to put any machine's silence in a field that had meant the camera's own, with a new flag to say so. Earlier outputs skip the flag, and waited as for their own machine.

## Fix

The field keeps its meaning, and another machine's silence has its own, in the flag's place. No release had the flag.

## Test

`ReaderSessionTest.AnotherMachinesSilenceIsNotToldAsThatOfACamerasOwn`. With a5521b6's `record` against these nodes, the script that found it now gets every picture, and exit 0.

## What was tried

At first the changelog only warned of it, which broke the promise that programs keep working.

## Cost

None. An earlier output does not wait for a take on another machine, as before.
