# A last group missed a run that was still in a slow encoder

## Found by

A model that tested the clients.

## How it showed

An encoder that buffers 2 s restarted its timeline just after a live output had closed. 85 frames from inside the subscription were saved, and were in no gap.

## Cause

A last group had a gap of run 0 only if the output itself had been cut off. A drop waits 4.5 s for such a run, but a close cannot.

## Fix

A live output's last group has that gap for each camera that is open and behind.

## Test

`CutOffMachine.TheLastGroupCoversARunThatIsStillInASlowEncoder`.

## What was tried

Giving it for closed cameras too would cover an encoder that opens its camera only as its first frame leaves. It would also put a gap at the end of every healthy show, so that case is still open.

## Cost

One more gap in such a last group.
