# A drill denied reasons that came of full cores

## How it showed
48 outputs of 48 cameras on two cores. The nodes waited for a core 95% of the time and shed cameras, as they should. The drill rightly failed for withheld frames, but also called all 575,908 `shed` frames `mismarked`. With the clients starved, it did the same to `slow_output`.

## Cause
The checker knew of a lack of CPU only from a scenario's `slow_cpu`.

## Fix
The drill already read each main loop's time at work and in the run queue from the kernel, once a second. Each process's full seconds now go into `run.json`, and those two reasons are judged against them at the end. The same drill then had no `mismarked` frame, and failed as before. No frame is excused.

## Test
`Checker.AFullLoopMakesAReasonTrueButExcusesNoFrame`.
