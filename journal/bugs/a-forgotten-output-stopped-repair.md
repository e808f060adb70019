# A forgotten output stopped repair for good

## Found by

A model that tested holds.

## How it showed

A complete output with a cursor was killed and forgotten, and its hold filled the disks. When a node died, the others made no second copies, though new frames were overwriting that output's oldest all the while.

## Cause

A full ring took no copies while a hold lacked its oldest segment, which a forgotten hold always does.

## Fix

Once new frames overwrite what a hold lacks, their second copies may too. Such a ring is sent only the last 2 minutes, since copies of everything would overwrite a third of what the hold lacks.

## Test

`TrailingRecorder.OneThatIsForgottenUntilTheRingsOverwriteItsFramesDoesNotHoldRepairUp` and `SuchRepairOverwritesNoMoreThanTheUsualHistoryNeeds`.

## What was tried

This is only part of `forgotten_output_stops_repair`, which still fails. One of its rings is nearly full and has overwritten nothing, so it takes no copies, and its oldest frames fit on no other. Copies there would destroy frames that the output can still have whole.

`finish` used to pass over the single copies of an output that was stopped on purpose, so that nobody had to attend to it. It now fails until that output is given up, as `drain` does (`HeldOnUnequalRings.FinishAwaitsSecondCopies…`).

## Cost

After a node's failure, a recording that is already losing frames loses up to about a minute more.
