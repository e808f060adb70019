# The explorer called a long wait endless

## Found by
`sim --explore 1 --sites --racks --networks --standbys --seed 111100396`.

## Cause
The show ends, and holds every promise, when it is run from its file. A recorder's link is throttled for good, so the checker waits for it for over five minutes. Eleven nodes on two networks make 19,000 events a second meanwhile, and the explorer's budget counted only cameras and the length of the capture.

## Fix
The budget also counts the paths between nodes. With three nodes it grows by 5%, so `automatic-delay-does-not-spin` guards as much as before.

## Test
None in CI, since the show costs 14 s of CPU.
