# A dead agent's socket makes `finish` fail

## Found by

A model that tested the fixes of outputs.

## How it showed

With one node down, an agent crashed in the first second of a cut. A complete output called 7 unacknowledged frames `late`, and `finish` failed.

## Cause

As read: the kernel resends what the dead agent's sockets held, and a store takes it though that source is closed. The output has gone past the run's unknown end by then.

## Fix

None yet.

## Test

It has been [fixed since](unacknowledged-frames-failed-finish.md).

## What was tried

Nothing. Refusing those frames at the store would throw away their only copies.

## Cost

None.
