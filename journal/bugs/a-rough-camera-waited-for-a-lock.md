# A rough camera was dark for 15 s after its agent started

## Found by
A model that tested the clients.

## How it showed
With a machine 20 ms away and an output's delay of 800 ms, every frame was late for 15 s.

## Cause
Frames wait 1.2 s while a first lock is expected, and one was expected for 15 s however long the round trips were.

## Fix
With no asymmetry declared, none is expected after a second in which no round trip was short enough, unless one ever was.

## Test
`ClockThatIsTooFarToLock` in tests/show.

## Cost
An agent that starts behind a standing queue loses up to 1.2 s more of its first frames' alignment.
