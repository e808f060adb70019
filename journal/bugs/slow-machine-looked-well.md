# A machine whose encoders all buffered 2 s had "1,274 ms to spare"

## Found by
A model that tested the status page in a browser.

## How it showed
Its cameras were late, and its row was green.

## Cause
The figure leaves out cameras that can never be live, so that one of them does not hide the rest. With none left, it took an age of zero.

## Fix
The agent then uses the slowest of all. The problem names the machine when it has no healthy camera.

## Test
`TimeToSpare.AMachineWhoseEncodersAllBufferTooLongHasNone` and `Lacks.AMachineWhoseEncodersAllBufferIsNamed`.

## What was tried
Nothing else.

## Cost
None.
