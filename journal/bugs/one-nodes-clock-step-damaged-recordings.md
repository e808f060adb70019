# A step of the conductor's time of day damaged every running recording

## Found by
A model that tested time.

## How it showed
The wall clock of the node that happened to conduct stepped, and no other. A step forward of 5 s held one picture for 5 s in every file. A step back squeezed up to 48 pictures to no duration.

## Cause
The conductor published any step of its own clock, and a picture's place in its file is its time of day.

## Fix
Each node says in its beacons how far its wall clock is from the published time of day. The conductor holds its own step back until most nodes are known to be off too.
A conductor whose clock was off as it took over steps to that clock if most nodes agree with it.
So one clock that is set changes nothing, and a cluster that started with wrong clocks is put right once most of them have been set.

## Test
`Day.AStepOfTheConductorsClockAloneChangesNothing` and the next three tests of `Day`.

## What was tried
The first fix sent one bit, "I agree". A model that tested it found that a starting node, which cannot tell, counted as one that had stepped, so a restart in turn let the lone step in.
It also found an older fault: a wrong time of day outlived the conductor that began it, since a new one went only by steps that it had seen in office.
Holding every step back while cameras are on air was weighed on paper. Cameras start with their machines, often before NTP has set the clocks, so a whole show could have had the wrong timecodes.

## Cost
Nine bytes in each beacon.
