# A rewind past an unmeasured jump left an unnamed hole

## Found by

The scenario `replay-starts-as-nodes-return-on-old-disks`, when the lane changed its timing.

## How it showed

A complete output that opened in a blackout was given frames from 3 s before its start. Of the run that followed them, it neither released nor named the first 0.8 s.

## Cause

Nobody had measured the jump, so one cluster time was a different moment in each era. The old run began early by its own times, and the new one began exactly at the start.

## Fix

While a new output finds its start below such a jump, a later era's run that began up to 10 s before it is owed whole.

## Test

That scenario.

## What was tried

We first blamed guessed times, but the run had none. Applying the fix to outputs that resume from a cursor named frames twice, in 3 of 120 blackouts.

## Cost

Such an output may begin up to 10 s early.
