# Three ways in which blackouts misled a complete output

Three of 1,000 shows with `--blackouts` gave a false reason, or never gave saved frames. We shrank each and printed the reader's listing. The causes differ, and each has a scenario in `tests/scenarios`.

## A backlog was called `lost` (seed 9523)

Wiped nodes took the first and last frames of a backlog, and were killed 300 ms later, before their catalogs had the manifest. The machine was then paused. The reader takes a run without a manifest for an earlier release's once it is 10 s old,
and two jumps of the time made it that old at once. So 199 frames were `lost` a second before they were saved.

| Option | Why not |
| --- | --- |
| Acknowledge a frame only once its manifest is on disk | Frames that are on disk and unacknowledged leave the same hole |
| Never say `lost` without a manifest | Each hole in an earlier release's ring would hold up a replay for 2 minutes |
| Have the ring note where the earlier release ended | That must then follow repaired copies to other nodes |

We chose the frames' own word: only this release gives a header a basis, so such a run has a source. Its holes are `unavailable`, and the output's patience applies.
That alone left the show failing. When the manifest came, the reader kept its earlier finding that the stores lacked those frames, though the agent had saved 17 more since. It now asks again.

## Frames were `unsynced` that could have left in order (seed 9327)

Old disks forgot an era that ran 10 s ahead, and began the next below it. Both eras then have the same instants for 10 s. The rule gave all of those to the earlier era, though it had no more frames, so 7.8 s of each camera were refused.
The overlap now passes to the new era once the old one has given no frame for 500 ms, which is longer than a bundle. From then on the old era is refused.

Our first try changed nothing. The output's clock took 3 s longer than its view to reach the new era, and until then the jump was unmeasured and guessed to be forward. The output now waits for its own clock in just that case.
Arrivals in the shrunk show rose from 42% to 73%; the rest went with the disks, or were never timed.

A live output in the same show still stands still until the new time has reached its own, since its instants may not fall. That is in the known issues. An agent's probes would end such an era, but an output's may not, or any viewer could interrupt every other.

## The output and the nodes waited for each other (seed 9850)

Restarted stores called their inventories partial until they had caught up, which means until every frame has two copies again. The output waited for that, its hold filled the rings, and full rings take no repair. Nothing moved for the remaining 5 minutes.

We first suspected the output's patience, which did not run while all members were partial. But with that alone the output would still wait 2 minutes. A store whose peers have all said that it lost nothing, and that has read its ring back, now calls its inventory whole.
Arrivals rose from 38% to 98%. Stores that did lose frames still wait for repair, and only patience ends that.
