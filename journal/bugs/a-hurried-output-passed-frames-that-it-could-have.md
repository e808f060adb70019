# A hurried output passed frames that it could have had

## Found by
`sim --explore 1 --networks --seed 120400091`: 8 saved frames were `late`, among 3,572 that had truly expired.

## Cause
At the end of full rings, a complete output may go on to the end of a hole. A fetch had come back two frames short. The listing dated that hole only by the end of its store's whole span, 2.6 s later, so the output passed the frames behind it.

## Fix
A hole ends no later than the first entry in hand behind it. While that entry is being fetched, the output does not pass a hole that is unconfirmed.

A second show, `recorders_pause_behind_congested_nodes`, had the same label for frames in hand whose bundle the hole cut. The output now also waits for the hole to be confirmed then, and for any fetch that is under way within it. We first blamed only such a fetch, and waiting for it alone left the label as it was.

## Test
`EndOfFullRings`. The seed passes too.

## Cost
In four seeds of the second show, recorders got 67.1, 67.0, 67.2 and 65.6% of the frames before, and 66.7, 67.0, 67.3 and 65.8% after. Two had a false `late` before, and none has now.
