# Links that collapse on a full wire

Both problems appear when a node's wire is only a little too small, and TCP shares it unevenly. All figures are simulated unless they say otherwise.

## Cameras left too slowly

Four outputs share a node whose link is throttled to just under its load, and the other two nodes have room. In 12 of 120 seeds, a camera was shed. A trace of each link showed one
link's rate falling from 55 to 20 Mbps and its queue growing by a second each second. The chance to leave was proportional to the queue, so only a quarter of the cameras had left by the 600 ms at which an output sheds.

| Option | Seeds of 120 that failed | Also |
| --- | --- | --- |
| Wait up to 900 ms to shed while another link is idle | 12 | The idle link had a small queue by then |
| Never even out load toward a full wire | 17 | This was our first guess at the cause |
| Leave with the square of the queue | 0 | An output whose own path lengthened moved needlessly, and one kept show failed |
| The cube | 0 | No better |
| The square, only from a wire that others fill | 0 | That show still failed, since a starved link looks contended |
| The same, and only toward a link with no queue or loss | 0 | Kept |

The show with the longer path fails about a quarter of its seeds with or without this change, so its one seed is weak evidence for the last row.

## A queue that stands at the deadline

Sixteen outputs watch one camera of 60 Mbps, and its two holders have room for 83% of that. No output can shed its last camera, so each link sent the oldest frame that was not yet
late, and any lost packet made it late. Now a link that has had frames fall due in its queue for 500 ms asks for a lead.

| Lead | Frames that arrived, two seeds | With 24 outputs |
| --- | --- | --- |
| None | 59%, 57% (46% before cameras left sooner) | 33%, 38% |
| 250 ms | 64%, 64% | 51%, 53% |
| 400 ms | 70%, 70% | 54%, 62% |
| 600 ms | 70%, 71% | 54%, 61% |
| 900 ms | 68%, 69% | 55%, 60% |
| 400 ms, but at most half the frame's wait (kept) | 68%, 68% | 51%, 59% |

The last bound costs two points. Without it, at a short delay every passing queue would drop a frame, and so keep the lead alive. An outage gets no lead, since its late frames all go at once.
With real processes, 41% came before and 62% in one run after. The third node still sends nothing: mirrors go by the number of readers, and not by the size of the links.
