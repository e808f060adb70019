# One hole hid the deadline of every later frame

## Found by

The scenario `plain-clients-at-a-trickling-node`, which began to fail after unrelated changes. The rule at fault is older than those.

## How it showed

A gateway's client added a camera while the node that became its source was throttled. A second later, 16 timely frames were withheld. Both other nodes had offered the first of them a second before it was due, and neither was asked.

## Cause

`CameraFetcher` judged only the first missing entry. In the trace that was 1078, from before the subscription, which the throttled source had only noticed and no other node offered. It was asked of the source, and waited on its link.

A hole behind the source's place is no reason to fetch what the source has yet to send, so the request was cut off at that place, 1081. That held for as long as the hole stood and the source had a queue, so the later frames had no deadline at all.

| Time | What happened |
| --- | --- |
| 26.586 s | 1078 to 1080 are asked of the source. It reports no queue yet, so later frames are fetched elsewhere |
| 26.833 s | It reports a queue of 28 ms. Two nodes offer 1156, and nobody is asked |
| 27.882 s | 1156 is due |
| 27.899 s | The source now counts as silent. 1156 is asked for, and comes in 0.2 ms |

## Fix

The first entry that the source still owes gets the same chance as a first missing one, by its own deadline, and is then fetched elsewhere. With no earlier frame in hand to date it, the source gets its usual grace.

## Test

`HoleBehindTheSource` in `tests/barrier/feeds_test.cpp`, with two scripted stores. Both cases fail without the fix. The scenario's run has the same number of events as before, with one more fetch from another holder, and withholds nothing.

## What was tried

The first suspect was the change to live gaps' reasons, since 0 of 24 seeds failed before it and 1 of 24 after. The trace has no part for it: the frame was never asked for.

## Cost

A position and a time for each camera. A frame that is fetched this way can come twice.
