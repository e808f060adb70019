# A quiet stretch took a screen off air for good

## Found by
A model that tested the clients.

## How it showed
A screen with a declared delay and 6 ms of jitter sent one or two pictures a second for 30 s. Up to 5 of 24 then stayed `unsynced`, as if their paths had slowed.

## Cause
A window of 10 s held so few arrivals that the line under them tilted. The next line then differed from it by a step.

## Fix
The window keeps 60 arrivals, from up to a minute. Lateness that the line's own doubt explains is measured afresh at once.

## Test
`DeclaredDelay.AQuietStretchOnAJitteryPathIsNoSlowerPath`.

## What was tried
Letting the doubt grow for as long as a camera is off air would in the end forgive a path that has truly slowed. A window of several minutes would not follow a clock that is being slewed.

## Cost
None.
