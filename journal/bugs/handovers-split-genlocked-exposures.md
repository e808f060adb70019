# Changes of conductor split genlocked exposures in a cloud

This bug is smaller, but still open.

## Found by
Models that ran `tests/scenarios/sweeps/conductor-cuts-in-a-cloud.toml`.

## How it showed
With six cuts of the conductor, half of the shows had frames that left their tick for a few seconds, and one in ten had `unsynced` frames.

## Cause
A frame fits its tick only if its bound and the tick's error are together under 4.15 ms. A handover adds about 1.3 ms to the bound, and an allowance of 1 ms follows. If queues then hide the new conductor, that cannot be measured away.

The clock had a second certified reading, by its line from before the handover, but used only one of the two. After a branch it had none.

## Fix
Any two certified intervals meet, so the time lies in both, and a frame is tried against their overlap. After an elected branch, the former line stands in with the announced doubt added.

A beat was also left to stray into room that the allowance in force had already taken, which split a distant site's exposures in about 1 of 150 shows with nine handovers. It is now corrected sooner, and none of 160 splits.

| Seeds 1001 to 1080 | Shows that split | Exposures | Shows that withhold frames |
| --- | --- | --- | --- |
| Before | 40 | 3,198 | 7 |
| No allowance at all, which is unsafe | 24 | 1,688 | 1 |
| The overlap | 18 | 974 | 2 |
| And the former line after a branch | 13 | 659 | 0 |
| And the beat's room leaves out the allowance | 9 | 577 | 1 |

## Test
`Clocks.AfterAHandoverItKeepsToWhatBothLinesAllow` and `Clocks.StaysLockedThroughARoughBranchBehindAQueue`, and for the beat `Simulation.ADistantSiteKeepsItsTickThroughNineHandovers`. The conductor's tests now check that the narrowest intervals meet.

## What was tried
The first guess was that the allowance was the cause, and the second row shows that it is not half of it.

In the shows that remain, the successor's own estimate was 1.2 to 2 ms off, so every tick is until the beat is corrected, or standing queues keep a bound over 3 ms. Those frames could only have their tick on the word of a declaration.

In about one show of 80, no seat knows the rate to 160 ppm when the conductor goes, and a new era jumps. One had been cut off through a branch, and the other had just dropped its baseline for a tighter one. Branching there was weighed on paper: a machine that is cut off could then drift out of true order.

## Cost
After several rough handovers, a beat is corrected sooner, which can part it from a machine that is cut off.
