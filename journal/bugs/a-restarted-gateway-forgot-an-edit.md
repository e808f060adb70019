# A restarted gateway forgot when an edit was made

## Found by
1 of 500 simulated shows with edits.

## How it showed
A camera was split off while its recording machine was cut off, and the gateway restarted. 1.4 s were in no folder, and `finish` said safe.

## Cause
The old recorder dropped the camera at once, and noted that in its folder. The new one was started 2 s later, and noted that as its start. Only the gateway's memory had the time between.
The same 2 s were also lost with no restart, if the new recorder reached the nodes before its gateway did. That was found by reading.

## Fix
The gateway writes its wishes to its own disk before it tells any recorder. A new recorder then waits for its hold, with no timer. If the disk takes nothing, the edit waits for the nodes.

## Options
Letting the old recorder go on until the nodes have heard needs no file. But it does nothing for a camera that no recording had, or for a take that comes and goes in one cut. So it is only the fallback.

## Test
`show-splits-a-camera-off-and-restarts-while-cut-off`, its twin with a power loss, and `UnheardEdit`.

## Cost
One synced write for each edit and start. Across a reboot it goes by the time of day, as a recorder does.
