# A resumed output hid takes that nobody remembered

## Found by

A model that reviewed the agent's note.

## How it showed

While a complete output was away, a camera made 65 takes, all nodes lost their disks, and the machine lost power. The first take was in no gap.

## Cause

The note has the last 64 takes, but for its last 200 ms. The output took the listing for all that there had been.

## Fix

The nodes' map of the day begins after the era in which the cursor was taken only if they have lost their disks since. The output then gives each camera one `lost` gap of run 0, and its hold tells `finish`, which the first version left out.

## Test

`Note.AResumedOutputHasAGapForTakesThatNeitherTheNodesNorTheNoteRemember`. It also shows that a plain restart gives no such gap.

## What was tried

A longer note only moves the limit, and cannot cover the last 200 ms. The gap was `unavailable` at first, but checkers read that as all later runs, and two scenarios failed.

## Cost

The gap comes even if the notes were whole, and `finish` then needs `--accept-losses`. An output that keeps running through the loss remembers the earlier map, and gets none, which `cut_off_output_hides_forgotten_takes` shows.
