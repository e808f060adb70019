# Two copies in a rack that drained

## Found by
A drawn show with three racks, one of which was draining while another had just lost power.

## How it showed
One frame was acknowledged with both of its copies in one rack, though another rack was sound.

## Cause
With only one rack left to take frames, an agent rightly settles for two hosts. But it took any two. This frame was on two nodes of the draining rack, which stopped 0.2 s later, while its copy for the sound rack was still on its way.
The agent still had the frame, and nothing was lost.

## Fix
Two draining nodes of one rack do not make a frame saved while a copy is on its way to a sound node. With no such copy they still do, so a cluster that drains as a whole saves to its end.

## Test
`two-copies-in-a-rack-that-drains` fails without it.

## Cost
Such a frame is acknowledged a commit later. If the sound node dies just then, the frame waits for one of the others to stop or return, and is then sent again.

## A stricter rule, not chosen
Commit eafb6c3d4 never lets two draining nodes do while two hosts are enough, and sends a third copy for that. Each rule passes the other's scenario, and 150 seeds of a small show with a draining rack, so nothing measured parts them. The stricter one would keep frames in the spool while an agent reaches only draining nodes.
