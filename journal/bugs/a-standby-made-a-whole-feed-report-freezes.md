# A healthy standby made a whole feed report freezes

## Found by
A model that tried a show day.

## How it showed
Status said that frames "were missed as superseded", and that this hit a delayed feed which had every picture.

## Cause
`FreezeLog` began a freeze at any gap, and a complete output names each frame of the source that is off air.

## Fix
Those gaps begin none. A picture that stops is still overdue.

## Test
`FreezeLog.AStandbysFramesAreNoFreezeAndHideNone`.

## Cost
None.
