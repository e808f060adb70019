# A recording that was turned on again forgot its past

## Found by
A model that tested the operator's tools.

## How it showed
A backlog from before the break came after it. The nodes did not keep it, and `finish` said safe.

## Cause
The new hold has the same id, and replaced the ended one.

## Fix
A node sets the ended hold aside under an id of its own. It keeps such frames, and `finish` names them.

## Test
`Desk.ARecordingThatIsTurnedOnAgainIsStillOwedWhatTurnsUpFromBeforeItsBreak`.

## Cost
The recording does not fetch them by itself: that takes a `clip`, and then `finish --without`.
