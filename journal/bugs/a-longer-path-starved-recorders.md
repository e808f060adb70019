# A longer path starved recorders

When every node's path grew by 30 ms, a complete output played 0.3 s of its show in 3 s. Its fetches seemed to go one round trip at a time, but its windows were sound.
The nodes counted `wire_was_full` 59 times. All their links waited 30 ms beyond their least round trips, which they took for a queue at their own wires. So they held recorders to a trickle for good.

A common wait that lasts a second while live frames fit, and the rest have given way, now counts as the path's own. Of 40 seeds of `longer-paths-are-no-full-wire`, 13 failed before and 1 does now.
