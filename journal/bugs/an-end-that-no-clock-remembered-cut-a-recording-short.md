# An end that no clock remembered cut a recording short

## Found by
`sim --explore --recordings`, seed 41044017, which was one of 5,000 new seeds.

## How it showed
A recording lacked up to a second of two cameras before its end, with no row, and `finish` said safe.

## Cause
The nodes kept restarting, so none conducted. The recording was stopped in that time, and then its recorder and every agent restarted. The agents timed the frames that slow encoders still held in the next era, which was 9.9 s ahead.
An end is put into another era by a jump that some clock has measured, and no such clock was left. The recorder took "no jump is known" for "there was no jump". A recording's start already fell back on the time of day, but its end did not.

## Fix
If nothing relates the end's era to the present one, the recorder restates the end by the time of day, and never beyond the present. Its hold and its checkpoint then carry that.

## Test
The scenario `recording-ends-in-an-era-that-no-clock-remembers`, which failed before. It was not run on real processes.

## What was considered
Giving the end a time of day, for each run to use, would also have served the nodes. But a time of day that is set back between the eras could then put the end far into the future.

## Cost
In this case, runs of the old era are recorded for up to the jump's length past the end.
