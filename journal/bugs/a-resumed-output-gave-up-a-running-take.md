# A resumed output gave up a take that was still running

## Found by

`sim --explore --blackouts`, seed 72002441.

## How it showed

A complete output called a whole run `unavailable`, and never got its camera again.

## Cause

It resumed just after all disks were lost, while the machine was cut off for 1.5 s. No node knew of the run in its cursor, so it was named to its end.

## Fix

A run that has vanished, and is too young to have expired, holds up the output for its patience, as a silent machine does. It stays open until its machine is heard or the output closes.

## Test

`resumed-output-awaits-a-forgotten-run`.

## Cost

If that machine is gone for good, the output waits 2 minutes once, and names the run only as it closes.
