# A gateway that was stopped called its recordings retired

## Found by

A model that tested the operator's tools.

## How it showed

`finish` said safe after a recording had failed all through the show and its gateway was stopped. It also did when a spare with another disk took a stopped gateway's name in mid-show.

## Cause

A gateway stops by retiring every task, which clears their failures. `finish` passes over retired tasks.

## Fix

Its last report gives its recordings as they stood when it was told to stop. One that had not begun counts as failing.

## Test

`test_finish_still_names_a_recording_that_was_failing`, and `StoppedGateway`. The spare then meets the rule of `Finish.ASpareUnderASilentGatewaysNameDoesNotHaveItsRecordings`.

## What was tried

A new field for it was dropped on paper: tasks are in a list that nodes pass on, where nothing can be appended.

## Cost

For a day, `finish` needs `--without` for such a recording, even if the spare came only for the next show.
