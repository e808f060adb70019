# A hold's span was cut at one place in a camera's log

## Found by
Models that tested recordings, and followed up a review of the design.

## How it showed
An ended recording lost 183 of a spare's 252 frames. In another show, a spare's take from before the recording was held for ever, so `finish` never said safe.

## Cause
A node took positions to rise with time, but a spare's runs overlap those of the machine that it stands in for. Repair cut at its horizon in the same way.

## Fix
Both cut each run by its own times.

## Test
`Holds.EachRunIsCutToTheHoldsSpanByItself`.

## Cost
None.
