# The router padded Opus frames that had grown longer

## Found by
A model that tested the clients and connectors.

## How it showed
After a change from 20 to 60 ms, two silent frames followed each real one.

## Cause
A frame's length was taken from its run's rate.

## Fix
It is read from the frame.

## Test
`SilenceFiller.GoesByTheLengthOfEachOpusFrame`.

## Cost
None.
