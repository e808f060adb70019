# After a night's stop, a recorder lost as much of the next day as it had idled

## Found by
A model that tested the operator's tools.

## How it showed
A recorder ran on for 40 s after the cameras had stopped. The next day it resumed from its cursor, and gave `unsynced` gaps for the first 40 s: 6,537 of 10,796 frames that went out live.

## Cause
Nobody measures a night's skip, so it is taken to reach from the newest frame on disk to the new era. A recorder refuses new frames that might then precede its last release.
A running one counts only groups with frames, but a resumed one took the cursor's last instant, which was an empty group's.

## Fix
The cursor keeps the last group that had frames. A recorder also admits any frame that was captured after its own last release, as its clock shows in the new era.
That second rule covers old cursors, and nodes that were all restored from an older backup, as long as the recorder starts before the cameras.

## Test
`Blackout.ARecorderThatIdledAfterTheShow…` and `Blackout.ARecorderHasAllOfTheNextDayThough…`.

## What was tried
The cursor alone leaves the restored backup, where the recorder really has released frames that no disk knows of.

## Cost
A cursor is up to 16 bytes longer. Earlier releases ignore them.
