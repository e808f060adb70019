# A backlog that was larger than the rings cost a recorder its end

## Found by

A model that reviewed the checker, which excused it.

## How it showed

After a pause of 98 s with 60 s of history, a recorder got gaps for the last 14 s of the backlog, though they were saved within the history.

## Cause

A backlog shared its segments with live frames, and all counted as new. Once it had gone round the ring, it overwrote the live frames that had come beside its start. The recorder passed the backlog's end to save those.

## Fix

Once a backlog has filled half a ring, its frames go to the segments of repair's copies, which are reused by the age of their frames. It then overwrites its own start, which a waiting recorder has had.
The checker now owes a recorder every frame that is saved within the history.

## Test

The scenarios `slow-encoders-behind-a-long-backlog` and `backlog-trickles-in-as-the-history-runs-out`.

## What was tried

Having the agent skip to the part that fits was considered. It keeps the promise, but loses 38 s of that show in place of 14, and the aligned part of a cut in place of the unsynced one.
Keeping every backlog apart worked too, but would shorten the life of each that fits.

## Cost

The later part of such a backlog stays for the history from its capture, and no longer for a whole lap. Frames that are older than all that the ring holds still count as new, since they would otherwise be declined, and a busy disk keeps nothing apart.
Such a backlog still shortens the history, which is open: `old_backlog_shortens_the_history`.
