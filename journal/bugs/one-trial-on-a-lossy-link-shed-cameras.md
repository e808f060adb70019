# One trial on a lossy link shed two cameras

## Found by
Drawn show 110500010: `shed`, on a link of 72 Mbps with 0.7% loss at 100 ms, for 48 Mbps of cameras.

## Cause
Two machines came back with a second of frames each. The output's first trial lasted 490 ms, and frames come in bursts as lost packets are repaired: its readings ran from 27 to 79 Mbps. The trial came out under the need, though the trains showed 71 Mbps, and the output shed on that alone.

## Fix
Where a link is lossy and its trains show ample room, it takes a second trial. A link that is really small has slow trains, and sheds as soon as before.

## Test
The scenario `machines-return-to-a-far-lossy-output`.
