# A hold's countdown never reached zero

## Found by
Models that tested the status page and the operator's tools.

## How it showed
Status said "another 21 s" while held frames were being overwritten. On rings that refuse new frames, the alarm ended once they were full.

## Cause
The room included the last part of a segment, which a ring can never use. Once nothing was written, that room seemed to last for ever.

## Fix
Only whole segments count, less what is already queued.

## Test
`Holds.TheTimeLeftReachesZeroThoughTheDiskEndsInPartOfASegment`.

## Cost
None.
