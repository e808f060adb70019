# A brief overlap squeezed a spare's pictures

## Found by
A model that tested recordings.

## How it showed
A spare began 0.35 s before the first machine stopped. Its first 29 pictures shared one timecode.

## Cause
An overlap of half a second was allowed for guessed times, but applied to all.

## Fix
A well-timed frame of another machine may overlap by only 20 ms, and otherwise begins a file.

## Test
`Copying.ASpareThatOverlapsBriefly…`.

## Cost
None.
