# A recording by pattern forgot a silent machine after 75 s

## Found by

A model that tested how recorders wait, on real processes.

## How it showed

A camera that matched began inside a cut. `record` was stopped 85 s into it, exited with 0, and said nothing of that camera.

## Cause

Nodes listed a silent machine for only 75 s, so that one dead machine would not fail every later recording.

## Fix

Nodes list the older silences apart. When `record` is stopped, it counts those that began after its own start, and fails with the advice to repeat the command.

## Test

`test_a_pattern_fails_if_a_machine_fell_silent_in_its_recording_however_long_ago`, and `Directory.ItKnowsWhenAMachineWasLostHoweverLongAgo`.

## What was tried

Only on paper: putting them in the existing list, which would fail every recording of an earlier release for good.

## Cost

A dead machine cannot be told from one that is cut off. So a recording by pattern, or one with a camera that never came, now takes 15 s to stop and exits with 2 if any machine died during it and is still away.
It still misses a machine that has been silent since before it began, or for 75 s before every node restarted. So does a recording that a show file retires, which would otherwise never end.
