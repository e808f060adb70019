# A guest took every replay tile

## Found by
A model that tested the operator's tools.

## How it showed
Eight pages of one key opened 256 replays, and every other operator's replay said "busy".

## Cause
All keys shared one pool, first come, first served.

## Fix
When the pool is full, the key with the most reels loses one to a key with fewer. A reel counts for the key that last read it.

## Test
`ViewerTest.AKeyThatHasEveryReplayGivesWayToAnother`.

## Cost
None. A fixed share for each key would have halved what a show with one key can do.
