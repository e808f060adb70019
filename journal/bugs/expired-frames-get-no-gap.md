# Expired frames got no gap

## Found by

A model that tested the clients.

## How it showed

A recorder resumed after the history had turned over. A camera that had ended meanwhile got nothing for its last 241 saved frames. A gateway's replay that dropped a camera and rested for 2 s never named 182.

## Cause

A gap was made only for a hole, and a hole needs a later entry. And the policy skipped cameras that had been dropped, while its earlier decision was not in the cursor, so nobody decided again.

## Fix

A store that no longer holds a camera's newest entry names that entry as gone. The reader so learns how far the log reached, asks every member, and names the frames up to there: to the end of the run if the name was released, and
otherwise no further, since the run may go on. The policy also reviews a dropped camera that misses entries.

## Test

`ShortHistory.TheExpiredEndOfACameraIsNamed`, `TheExpiredEndOfADeadMachinesCameraIsNamed`, `ATakeThatCameAndExpiredIsNamed` and `ADroppedCamerasExpiredFramesAreNamedAfterAResume`.

## What was tried

A gap to the end of the run for a silent machine was dropped: if it were only cut off, the rest of its run could never be released. The agent's account was no use as a limit, since it is up to a second old when the machine dies.

## Cost

Such a gap may name frames from before the subscription, since nothing tells their instants.
