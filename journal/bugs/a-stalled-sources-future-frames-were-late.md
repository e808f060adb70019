# A stalled source's future frames were late

## Found by
Explorer seed 81300083, with `--sites --standbys`.

## How it showed
A live output called frames `late` that were saved well before they were due.

## Cause
It went on to a standby whose times were only guesses, and named all the rest of the old run `late`. That run's encoder had only stalled.

## Fix
Frames after the standby's start are `missed`, as they are `superseded` where its time is known.

## Test
`scenario.unsynced-standby-takes-over-from-a-stall`.

## Cost
None.
