# A guest could satisfy `finish --show`

## Found by
A model that read the guards.

## How it showed
A guest's output that was named like a recording passed for it. A guest's agent with over 1,024 takes turned off the check of all cameras.

## Cause
Both went by names, which no key vouches for.

## Fix
A hold counts for a recording only if its key covers the show's cameras that the recording selects, or it names them as a loss. Unlisted takes excuse only cameras that their agent may send.

## Test
`Finish.AGuestStandsInForNeitherARecordingNorACamera`.

## Cost
None. Outputs of users' own programs still go by name, since the show file gives them no cameras.
