# One hole made a camera's frames come twice

**Found by** tracing `join_on_a_tight_link` and `small_link_freezes_kept_camera`. A link that was the source of no camera carried a whole camera for seconds, and 140 of one show's 298 frames came twice.

**Cause.** When a camera changes its source, the old one's queued frames are fetched. While any of those was missing, the fetcher asked for everything on offer, including all that the new source had yet to send.
Those copies queued behind the hole, so there was always a hole, and a link with half as much again as it needed never caught up. Cameras also left a link for a queue that was the output's own, which made such holes.

**Fix.** While a near source is delivering, a hole fetches only what lies behind that source's place. An output that is short moves no camera away from a near link, unless others fill that node's wire.

**Tests.** `hole-behind-a-source-on-a-small-link` and `joining-output-keeps-its-source`. Both failed before. Nothing was run on real processes.

| Seeds that fail | Joining, of 200 | A small link, of 100 |
| --- | --- | --- |
| Before | 14 | 12, and 4 froze for over 2 s |
| Fetch only behind the source | 8 | 1 |
| Move no camera | 8 | 12 |
| Both, as kept | 4 | 1, and 8 of 400. None froze. |

**What failed.** Changing the source whenever a frame is fetched elsewhere: 18 and 11. No second copy from a link that is far quicker, from one that lacks the frame, or while more arrives than the cameras need: 12 to 15, and 12.
With both rules on far links too, `far-output-sheds-nothing-after-an-outage` failed 11 seeds of 100 in place of 3, since a second link helps one that is speeding up.

**What is left.** TCP's start still loses a fifth of its packets on a tight link. On the small link, the failing seeds say `slow_output`, and were not traced again.

**Cost.** None was seen. Of 900 drawn shows, 13 failed before and 12 after, all with `--paths`.
