# A camera that an output dropped was called an outage

## Found by
A model that followed the manual.

## How it showed
Each cut of a router, and each pause of the multiview, listed a healthy camera as having sent no frames.

## Cause
The log of freezes passed `FrameRate{}` for "no rate", but that is 60 fps. So a dropped camera's next picture was always overdue. Frames of doubtful time were held to 60 fps in the same way.

## Fix
It passes a rate that is not valid.

## Test
`FreezeReport.ACameraThatIsDroppedAndAddedAgainHasNoFreeze`.

## Cost
None.
