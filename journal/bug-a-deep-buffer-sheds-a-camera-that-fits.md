# A deep buffer sheds a camera that fits

This bug is open.

## Found by

A model that tested outputs on small links.

## How it showed

Four cameras of 2 Mbps, on a link that shrinks to 5. Two fit, but the second is shed too, and freezes for 3 s. Of 30 seeds, 29 withhold timely frames and 23 freeze.

## Cause

In the one run that we traced, the path's buffer hides the shortage for a second. By then the backlog is so long that a fifth of the link is set aside to drain it, and only one camera fits in the rest. The queue also delays acknowledgements, so links take it for an outage and move to new connections, 126 times in 15 s. Each move sends some bytes again, and one link answered nothing for 3 s.

## Test

`tests/known_issues/small_link_freezes_kept_camera.toml`

## What was tried

| Attempt | Seeds of 30 that fail | That freeze |
| --- | --- | --- |
| Drop a new connection if its handshake was slow and the old one has moved meanwhile | 29 | 23 |
| Never dial after a cut, which would give up the cure for outages | 26 | 11 |

The first changed no run at all, and we did not find out why. The second shows that the moves make it worse, but are not the cause.
