# A queued lane passed for a dead node

**Found by** `Load.AQueuedLinkThatDeliversInFitsHasNotFailed`, which allows 14 changes of source. Over lanes its first six seeds had 6 to 25, so it had passed by luck.

**Cause.** A trace showed that most changes were from a throttled node that had been silent for just over 100 ms. A lane that is held by its window sends in fits, and queues both ways had made its round trip longer than that.

**Fix.** A silent source keeps its cameras until twice its last known queue has passed. Missing frames are fetched elsewhere meanwhile, as before. The six seeds now have 0 to 7.

**Wrong guess.** That counting promptness from a far source's distance had caused it. Limiting that to far links changed nothing.

**Cost.** If a node dies with a queue, its cameras are fetched frame by frame for up to twice that queue before they move.
