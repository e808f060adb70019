# A take that began in a long cut stayed unsynced

## Found by
A model that tested the core.

## How it showed
A camera began 85 s into a cut. If TCP came back before the clock's probes, all its frames from the cut were `unsynced`.

## Cause
Its frames are stamped only when it gets its name. With none held yet, the agent had already stopped holding frames for a second stamping.

## Fix
After a cut, it holds them until the clock has locked, whether or not it has any yet.

## Test
`LongCut.SoIsOneThatBeginsInsideThoughItsNameComesBeforeTheClock`.

## Cost
Those frames are saved once the clock has locked, or has been given up on.
