# A camera that started during a cut was lost, and not always named

## Found by

Models that tested the core and saving.

## How it showed

A machine was cut off between takes, and its encoder started 1 s later. All frames were saved in the end. A recorder called all but the cut's last 4.5 s `late`. A live output that dropped the camera or closed during the
cut gave 512 frames neither a release nor a gap, and did not mark the camera late.

## Cause

An idle camera's name is released, and the store forgot whose it had been. Readers took "released, and no newer run" as proof that nothing was being captured. A recorder also never took back the time that it had given up, even if nothing had been sealed there.

## Fix

Stores keep a roll of the agents that have fallen silent without a goodbye, and remember who released each name. Presence says for how long that agent has been silent, or any agent if the camera's is unknown. An agent says goodbye when it finishes, and
opens links to three stores even with no camera. When two stores agree, a recorder stops 4.5 s before the silence, a live output marks the camera late and keeps a dropped window open, and a last group has a gap of run 0.
That gap now also covers a running camera whose machine is silent, since its encoder may have restarted. A new run, or the agent's return, takes back the time that was given up and not sealed.

## Test

`CutOffMachine.ARecorderWaitsFor...` (a camera between takes, one that has never run, and a restarted agent's), `ARunThatBeganInACutIsNamedAfterADropOrAtTheClose` and `TheLastGroupCoversARunThatBeganAfterARunningCameraWasCutOff`.
`AnIdleCameraOfADeadMachineHoldsUpARecorderOnlyForAWhile` bounds the cost.

## What was tried

Having every output wait for a camera that nobody has seen was dropped: `record` subscribes to tracks of sound that do not exist, so any machine's death would stop every recording. It gets the frames unaligned anyway.

The first version passed the directed tests, and lost frames in 5 of 120 random schedules of takes, cuts and node restarts. A returning machine's old connection delivers what was waiting in it and then closes, which
looked like a new silence that began at that moment. And a store that had restarted in the cut counted as a witness that the machine was heard. The earliest silence now stands until the machine has been heard for 5 s, and such a
store has no say (`SilentMachine`). The roll was also only in memory, so a blackout emptied it. It is now among a node's lasting facts (`blackout-before-a-paused-machines-first-frame.toml`).

## Cost

A machine that dies between takes holds up a recorder of its cameras for up to 5 minutes, or 75 s with `keep_unaligned`. Any machine's death holds up a recorder without that option for up to 75 s, if it has a camera that no store knows.
After all nodes have restarted, a replay does the same for a machine that has not called again.
Presence and the file of facts each have one more field. An agent of an earlier release says no goodbye, so its exit looks like a death.
