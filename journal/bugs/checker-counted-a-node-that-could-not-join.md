# The check of racks counted a node that could not join

**Found by** exploring with `--racks`, seed 11400091: "a frame was acknowledged with copies in 1 of the racks".

**Cause.** The checker was wrong, and the corrupt disks played no part. The frame was acknowledged at 22.81 s, on both hosts of rack 2.
Rack 0 was without power from 15.7 to 51 s, and rack 1 was stopped from 17.6 to 22.88 s. With one rack left, that is the documented way to save.
But a node had been started in rack 0 at 19.6 s, and the checker took it for a member 3 s later. Only a conductor admits a node, and with two racks down there was none
until 23.98 s. A trace of the agents' views showed that they did not list it, and that the frame's agent asked for two racks again within 0.1 s of rack 1's return.

**Fix.** An added node is not counted while every rack but one, and at least two, stay wholly out from the time when it should have joined. Out means stopped, paused or cut off from the other nodes. The product is unchanged.
The first version took any fault of any node in two racks, such as a slow disk, though that leaves a conductor. With the narrow rule, the planted bug `acknowledged-in-one-rack.patch` fails 7 of the first 40 seeds of `--racks`.

**Test.** `tests/scenarios/node-is-added-while-two-racks-are-down.toml`, the same show with the same seed.
