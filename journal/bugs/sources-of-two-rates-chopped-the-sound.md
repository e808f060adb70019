# Sources of two rates chopped the sound

## Found by
A model that tested the clients and connectors.

## How it showed
With one `framealignsrc` at 24 fps and one at 60, sound had 7 or 8 holes a second.

## Cause
Sound is played half a tick late, and each source's tick set that from its own period.

## Fix
The shortest period of the last 1.5 s counts.

## Test
`SoundOfAMix.KeepsItsTimeBetweenTheTicksOfTwoRates`.

## Cost
None.
