# A recorder threw away a saved backlog

## Found by

Models that tested the core, saving and the media commands.

## How it showed

A take that began and ended inside a 20 s cut was saved whole, and `record` wrote none of its 600 pictures. With B-frames, a backlog that it had moved on from lost 5 to 20% of its pictures, bundle by bundle.
After a cut that was longer than the history, it lost the older part of the cut.

## Cause

One value, the time that had been given up, did two jobs. It let the watermark move on, and it let the walk pass any hole before it. An output that keeps unaligned frames wants only the first.
A run's end overtakes its backlog, so all before it was a hole. So was a bundle that was half fetched. Once a hole was passed, its frames were dropped as they came.

## Fix

Such an output passes a hole only when the policy says so: the agent has ruled it out and no store has it, or the agent is silent and later frames are waiting behind it. At the history's edge it moves on in time and leaves
the hole open, and the frames behind the hole wait in its hand, outside the fetch limit. They can then leave in one large group, so a gateway now sends a group in portions, where it used to close the link at 192 MiB.

## Test

`CutOffMachine.ATakeInsideACutIsKept` and `ABacklogThatTheRecorderMovedOnFromIsKept`, `ShortHistory.ACutThatIsLongerThanTheHistoryIsKept`, and `LargeGroup.AGatewaySendsMoreThanALinkMayQueue`.

## What was tried

Changing only the rule for passing a hole leaves the long cut: there the agent sends its older part last, and the policy itself gave that hole up at the history's edge.
The first version that kept holes open had faults of its own, which a model that tested recordings found. An output that closed with a hole open dropped the frames behind it, and frames that had waited there were called
`expired`. A close now passes such holes first (`ShortHistory.TheLastGroupGivesTheFramesThatWaitedBehindAHole`).

## Cost

While a backlog is coming, an output may hold up to 16,384 frames of each such camera. Those come as `late`, and in `unaligned`, where some used to be released.
