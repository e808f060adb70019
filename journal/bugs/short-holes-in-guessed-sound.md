# Short holes in sound of guessed time were not filled

## How it showed
After a hole of under 250 ms, an editor that counts samples played the rest that much early.

## Cause
Guessed times wander by that much, so one frame cannot tell a hole from a late guess.

## Fix
A late guess is caught up with, and a hole lasts. Such a frame waits for the next second of its track, and gets as much silence as all of those frames bear out. Filling only after that second, with no wait, was rejected: the silence would be heard in the wrong place.

## Test
`FileTimes.AShortHoleInSoundOfGuessedTimeIsFilled` and `AShortHoleIsFilledInItsPlaceButLateGuessesAreNone`.

## Cost
One duration. Guessed sound can reach its file a second later. Guesses that stay late for longer get silence that was never there, and a hole in the last second before the end stays unfilled.
