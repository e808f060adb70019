# A closure outlasted its machine's return

## Found by
A model that tested backup, restore and upkeep.

## How it showed
A machine that was given up with `--without` came back, and a complete output never gave its camera again. And an agent's restored folder made `finish` charge a finished take to a later recording.

## Cause
An output names a closed source's run to its end, and never reopens it, though the source can overrule the closure. A successor's listing replaced its predecessor's even if that one was whole and saved.

## Fix
An agent that hears that it was closed begins new runs at the next keyframes. A saved listing gives way only to one that has more. What is still to come of a run is charged to the source that owes it, so `--without` also works after damage to `.sources`.

## Test
`AMachineThatWasGivenUpIsRecordedAgainOnceItIsBack`, `AnOldCopyOfASpoolDoesNotReopenASavedRun` and `WhatIsToComeIsChargedToTheSourceThatOwesIt`.

## What else was weighed
Reopening the old run would give frames that a gap has already named.

## Cost
None.
