# A beat followed the last camera to stop

## Found by
The simulator, in `--edges` seed 82000270.

## How it showed
Every camera stopped for 25 s. After their return, undeclared genlocked cameras of 24 and 60 fps split their shared exposures for 9 s.

## Cause
A camera's track is forgotten 8 s after its last exposure. One of the genlocked pair had been cut off a little before the rest stopped, so its track went first. Its mate was then alone among free cameras, and the beat was planned to move to one of those, though nothing had been heard for 7 s.

## Fix
While no camera of a family is heard, its tracks are forgotten together.

## Test
The scenario `beat-stays-while-no-camera-is-heard`.

## Cost
Three lines, and no state or duration.
