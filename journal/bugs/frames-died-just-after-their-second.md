# Frames that had waited just over a second died with their agent

## Found by
A model that tested what a review of the design suspected.

## How it showed
Of about 1,100 frames that had waited 1 s, 13 to 15 did not survive a kill.

## Cause
The write began after 1 s, on a tick of 50 ms. Both checkers allowed 1.5 s.

## Fix
The write begins after 0.8 s, and both checkers allow 1 s.

## Test
`SpoolTest.EveryFrameThatHasWaitedASecondSurvivesAKill`.

## Cost
An outage of 0.8 to 1 s now costs a write.
