# A resumed output took its own pause for a wait

## Found by
Drawn show 97200054: 528 frames were `missed`, where `slow_output` was true.

## Cause
An output that resumes counts as starting for at most 1.5 s, and after that as waiting for the cluster. This one was paused for 13 s before its first group.

## Fix
Its ticks show that it stood still, and that counts as an absence too. The program's absences now have a class of their own.

## Test
The scenario `output-is-paused-before-its-first-group`.
