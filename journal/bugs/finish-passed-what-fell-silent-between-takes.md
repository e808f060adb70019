# `finish` passed a machine or a recorder that fell silent between takes

## Found by
A model that tested the operator's tools.

## How it showed
A machine was cut off while its encoder was stopped, and then shot a take. `finish` said safe in 4 s, with all 478 frames on no node. It did the same for a recorder by pattern that died before its first camera began.

## Cause
Both were awaited only if their last report listed a camera.

## Fix
Whatever goes without a goodbye is awaited.

## Test
`Finish.WaitsForAMachineAndARecorderThatFellSilentBetweenTakes`, which failed before the fix.

## What was tried
The logbook on disk still leaves out a machine that is idle and reporting. That is how every machine looks when the power is pulled after `finish`.

## Cost
An idle machine that is switched off at the wall before `finish` must be named to `--without`.
