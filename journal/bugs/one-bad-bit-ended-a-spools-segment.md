# One damaged head cost the rest of a spool's segment

## Found by
A model that tested limits and damaged files.

## How it showed
With one bit of a batch's magic number flipped, 311 of 368 intact frames behind it were never sent, and nothing warned.

## Cause
Nothing marks the end of a segment's batches, so a head with a wrong magic number or lap was taken for it.

## Fix
The scan searches the rest of the segment for an intact head of the same lap. It takes the lap and a batch's size only from an intact head.

## Test
`DamagedHead` in tests/show.

## Cost
An agent that starts reads the unused part of each segment that is not marked free, up to 32 MiB each.
