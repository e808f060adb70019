# A recorder missed takes that nobody listed any more

## Found by
A model that reviewed the design.

## How it showed
While a recorder was away, a take was overwritten, and its machine made over 1,024 other runs. `gaps.csv` had no row, and `finish` said safe.

## Cause
The manifest had dropped the run, and nothing read its note of that.

## Fix
A recording remembers how far it has been told of runs. If a later time is both unlisted and overwritten, it gets a row of run 0, and its hold says so.

## Test
`Copying.OnlyARecorderThatWasAway…`.

## Cost
It says that even if the camera made no take then.
