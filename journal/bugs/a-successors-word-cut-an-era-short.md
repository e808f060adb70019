# A successor's word cut an era short

## Found by
Exploring simulated shows with `--blackouts`.

## How it showed
A recording lacked its first 14 frames of one camera, and `finish` said safe.

## Cause
After a power loss, an agent listed a run by what its spool had. That had only earlier frames of one era, and its word on that era's end replaced its predecessor's.

## Fix
The later of the two ends counts.

## Test
The scenario `recording-rewinds-past-machines-and-nodes-blackouts`.

## Cost
None.
