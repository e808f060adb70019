# A camera stayed dark while a new era caught up with its spool

## Found by
A model that tested time.

## How it showed
The nodes lost power, and a capture machine ran on into its spool for 30 s. Cluster time was ahead of the wall clocks, by three earlier restarts. With everything back, the camera was dark for 18 s, and recorders got `slow_output` gaps for 856 frames.

## Cause
The new era began below the spooled frames, and the camera's new run waited behind them. The agent did tell its clock of their times, so that the conductor would begin above them.
But the clock kept the greatest pair of era and time. Once it had the new era's view, a later time of an earlier era lost.

## Fix
The clock keeps the highest era and the latest time apart, as the conductor does. A conductor overlooks a lead of under 5 s, so a locked clock that is behind its spool also asks for a new era outright.

## Test
`SpoolAhead`, and `Clocks.AsksForANewEraIf…` for a small lead.

## What was tried
The first guess was that no process knew the spool's times, and that outputs would have to step over a run in the future. Stores would still have refused that run.

## Cost
Such a restart jumps twice, and the camera is on air about 2 s later than after one jump.

## Still open
A tester on a busy machine saw a recorder and a replay lack 17 frames from after the return. Held back until the nodes were up, the machine lost its first 1.5 s in four runs of four: 1 s as `unsynced`, and the rest up to a keyframe. `keep_unaligned` gets them all. The test is `LateSpool.DISABLED_*`.

Those frames are captured before the second era takes over. By the first era they would lie below the spool, where their log cannot put them. By the second they lie among the first's last instants, which other machines are still using, so they cannot be put in true order.
No fix was built. Only on paper: outputs could merge two eras' frames by the measured skip, but a frame has one instant, and instants must increase.
