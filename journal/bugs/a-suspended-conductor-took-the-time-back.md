# A conductor that was suspended took the cluster's time back

## Found by
A model that tested time.

## How it showed
The conductor's machine was suspended for 0.5 s. A live output handed over 82 groups that were 1.9 s old, and recorders got gaps for 143 good frames. With one seat, a suspend of 8 s gave frames 9.4 s old.

## Cause
A machine's clock stands still in a suspend. Following clocks noticed that, but the conductor's own line did not, and by that clock its lease still held. Everybody else took the difference for a step of their own.

## Fix
A conductor that has slept resigns before it answers another probe, and does not go on from its line. Another seat continues the time. A lone seat begins a new era above it, and a promoted node stays promoted.

## Test
`Suspend.AnotherSeatContinuesTheTime` and `Suspend.ALoneSeatBeginsANewEra`.

## What was tried
Adding the sleep to the line was weighed on paper. The kernel takes it from a coarse clock, so it can be far more than a window out.

## Cost
One election after each suspend. A hypervisor that hides its pause from the kernel is still against the clocks' first assumption.
