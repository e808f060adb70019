# Far outputs and cold links

## Problem

Once [the losses on the LAN](when-input-may-not-gather.md) were gone, 33 of 400 shows of `--explore --scale` still failed, against 50 before. All but a few had a far output, and most lost a camera's first GOP.
Nobody knows a camera's rate before its first frame, and TCP doubles its own once a round trip. From the 8 Mbps that padding keeps up, a camera of 250 Mbps is five round trips away. The explorer draws delays of four.

## Options

| Option | Verdict |
| --- | --- |
| Pad every far link to 250 Mbps until its cameras begin | Rejected: it would flood a line that is sized for a few ordinary cameras. |
| Pad a far link by the rate of each camera that awaits a keyframe | Built. A store does not send undecodable frames, so a link that missed one keyframe was still cold for the next, and the picture froze for over 2 s. It sends no more than the camera would, and not on a lossy link. |
| Allow four round trips for a run's first 500 ms, and after a stall | The checker already did so for a far machine. It now does for a far output too. This mends nothing: those frames are still lost, but are no longer owed. |

Together they leave 9 of 400, and we did not measure them apart. The allowance must be most of it. Six of the nine shrink to heavy cameras and a far output, which needs a sender that starts at the camera's rate.
