# A beat was left behind, and exposures split

## Found by

`sim --explore --edges`, seed 11300504. The known issues blamed undeclared cameras, but it split with declarations too.

## How it showed

Genlocked cameras at 50 and 60 fps ran for 4 s, were away for 12 s, and returned. Two exposures then left in two groups.

## Cause

We had read that the two beats coasted 0.84 ms apart. A trace showed that they coasted together, 34 us apart, and both left the exposures. On the return the conductor heard one rate's cameras 200 ms before the other's, and corrected that beat alone. Ticks join only within 0.4 ms.

## Fix

When a beat changes while a genlocked one has no cameras, the conductor gives that one a doubt of 1 ms from the same moment, until its rate has been measured again. Agents already widen a tick's reach by its doubt, so those of earlier releases do the same.

## What failed

- A doubt of 3 ms joined ticks that are other exposures, since those of 50 and 60 fps lie 3.3 ms apart. Cameras of one rate then split.
- On paper, a doubt that grows with the absence would also move instants while a machine is cut off and cannot be told. Tying it to a correction moves none that would have stayed.

## Test

`declared-rates-return-after-a-break.toml` and `undeclared-rates-return-after-a-break.toml`.

## Cost

About 20 more lines and one named duration, and no state. A beat that is left over 1.4 ms behind still splits until it is corrected.
