# A sort read the clock

## Found by
A drill across separate machines, with overloaded nodes, dropped packets, and processes that stalled for hundreds of milliseconds.

## How it showed
One live output of 200 ended by SIGSEGV, in one run of five. It left no core file.

## Cause
`CameraFetcher::best_first` sorted a camera's holders, and asked `ReaderLink::silent(now)` in each comparison. On a lane, that asks `LaneLink::facts()`, which reads the clock afresh.
So a link with part of a message in hand could fall silent in the middle of the sort. The library's insertion sort compares an item with the first, and then walks back with no bound, since the first must stop it.
If the first had meanwhile fallen silent, the walk took the word before the array for a holder. That is malloc's size of the chunk, 0x21. It takes three holders, which is usual.

The simulator's clock stands still within a turn, so no seed could show it.

## Fix
Each holder is judged once, and the results are sorted. No other sort in `src` has a key that reads a clock or a link's facts.

## Test
`StoreFallsSilent.WhileTheHoldersAreRanked` lets a link fall silent after each number of looks. After one look, the old code ends by SIGSEGV in that sort.

We also widened the window by hand, with a sleep of 2 ms before each look at a quiet link, and ran drills of 12 s on a shared machine: ten outputs on small links with 5% loss, and nodes that paused.
The old code lost 3, 1 and 2 outputs to SIGSEGV in three runs of one seed, and none with three other seeds. The new code, with the same sleep, lost none in those six. Without the sleep, the old code lost none in one run.

## Cost
None. The fault was found by reading. It fits that drill, but without a core file nothing proves that it is the one that struck there.
