# An heir in a used folder dropped its past

## Found by
A model that tested a show's recordings.

## How it showed
A recording that never began was given a folder that had begun later. The time between was in no file, and `finish` said safe.

## Cause
A run's entries before the first that a folder has count as done.

## Fix
Before it speaks, the recorder leaves those debts in an ended hold. The nodes keep the frames, and `finish` names them.

## Test
`test_what_a_used_folder_cannot_take_on_is_still_held`.

## Cost
Fetching them takes a `clip`, and then `finish --without`.
