# A cut-off machine's frames were 10 s early once they passed the next era's start

## Found by
A model that tested recordings with real cameras.

## How it showed
A machine was cut off for 30 s, and all nodes restarted meanwhile. Its last 8 s of frames were dated 9.6 s early. `record` put them in a second file, and listed a hole that was not there.

## Cause
A new era begins 10 s ahead, and a machine that is cut off goes on with the old one. [An earlier fix](a-coasting-frame-got-the-next-eras-day.md) went by the frame's era only inside those 10 s. Past them, the instant alone chose the line.

## Fix
A frame whose era is older than the line at its instant takes the end of its own era's line, across any number of later ones.

## Test
`TimeOfDay.SoDoesOneThatCoastedPastTheNextErasStart`, which failed before. The run with real cameras then gave one file with every picture, and no gap.

## What remained
A row of `gaps.csv` kept its time without an era, so a `source_ended` row from just after a restart could be 10 s early. It now has its era.
`DatesAcrossJumps` was right for 50 moments of an agent's crash, and is 10.6 s off if it leaves the era out.
