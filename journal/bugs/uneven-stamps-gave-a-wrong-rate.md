# Uneven stamps gave a camera another rate, for good

## Found by
A model that read public reports about IP cameras, and played cameras of exactly 30 fps whose stamps tick every 10 ms, or wander by 3 ms.

## How it showed
`ingest` settled on 33.33, 31 or 29.58 fps, against the stated rate. Files then had that rate, and timecodes counted 31 or 33 frames a second.

## Cause
The rate came from the commonest interval. With ticks of 10 ms, two intervals in three are 30 ms, which passed for a steady 33.33 fps. With wander, 12 frames give an interval that is steady by chance, and wrong by more than the 0.5% within which a stated rate is believed.

## Fix
A camera that leaves out no frame keeps near one line, however uneven its stamps. If they lie within two thirds of a period of such a line, its slope is the period, unless the intervals agree with it. A missing frame moves them by nearly a whole period, so it does not pass for unevenness.
The reading also says how far out it may be. A stated rate within that is believed, and otherwise a usual one.

## Test
`StampsThatWanderOrTickCoarselyKeepTheirCamerasRate`, with 120 cameras at 25, 30 and 60 fps, half of them with no stated rate.

## What was weighed
Always believing a stated rate would have been shorter, but streams often state one that they do not keep.

## Cost
With uneven stamps and no stated rate, 30 cannot be told from 29.97 at the start. `--fps` settles it.
