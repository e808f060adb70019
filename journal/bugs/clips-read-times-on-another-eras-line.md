# Clips and replays read times on another era's line

## Found by
Models that tested recordings and clocks.

## How it showed
After all nodes had restarted:
- A clip that began before a camera's next keyframe began 10 s late.
- A machine that had been cut off gave the footage of 10 s later, or none, in 9 of 10 clips. `serve --start` lacked it too.
- A clip of the seconds before the restart ended with stray pictures and a false hole.

## Cause
A clip's bounds could be put only into a later era. A bundle that straddles a jump has the old era's time in frames of the new one. An output leaves out frames of an era that the cluster has left, since it cannot keep them in order.

## Fix
`Calendar::time_in` converts in both directions, by the measured jump, or else by the time of day. A run that has passed a clip's end stays past it. A replay fetches such a machine's cameras with a copier, and moves their times.

## Test
`FileTimes.ClipsFromAroundARestart…`, `ABundleThatStraddlesAJump…` and `OvertakenCameras`.

## Cost
Such a replay fetches some frames twice, and plays only one of two machines that sent one name at once. No format changed.
