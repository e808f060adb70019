# A recorder was blamed for the frames that a machine took beside its spare

## Found by

A model that tested the wait for a displaced machine.

## How it showed

A spare took the camera of a machine that was only cut off. When that one returned, a healthy recorder got `slow_output` for 238 of its frames and `source_ended` for 316.

## Cause

The recorder leaves out what the first machine took after the spare began, but named those frames as the end of any displaced run. A store's word that they had come in time then turned that into blame.

## Fix

They are `unsynced`, as in a replay. The end of a run whose machine may still have frames is `late`, and no longer `source_ended`.

## Test

`Successor.TheFramesOfAMachineThatWentOnBesideItsSpareAreUnsynced`.

## What was tried

Giving them as unaligned frames was dropped on paper: they precede the spare's in the log, so a recording would go back in time.

## Cost

None.
