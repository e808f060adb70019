# A step of the conductor's time of day damaged every running recording

## Found by
A model that tested time.

## How it showed
The wall clock of the node that happened to conduct stepped, and no other. A step forward of 5 s held one picture for 5 s in every file. A step back squeezed up to 48 pictures to no duration.

## Cause
The conductor published any step of its own clock, and a picture's place in its file is its time of day.

## Fix
Each node says in its beacons whether its wall clock agrees with the published time of day. The conductor holds its own step back for as long as half of the nodes do.
So one clock that is set changes nothing, and a cluster that started with wrong clocks is put right once most of them have been set.

## Test
`Day.AStepOfTheConductorsClockAloneChangesNothing` and `Day.ItFollowsOnceMostClocksHaveBeenSet`.

## What was tried
Holding every step back while cameras are on air was weighed on paper. Cameras start with their machines, often before NTP has set the clocks, so a whole show could have had the wrong timecodes.

## Cost
One byte in each beacon.
