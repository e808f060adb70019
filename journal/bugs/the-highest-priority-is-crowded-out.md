# Outputs of lower priority kept their share of a full node link

## Found by

`Ranking.PriorityDecidesWhoHasAFullNodeLinkAndCanChange`, which began to fail after unrelated changes to messages. It had flipped like that before.

## How it showed

Four outputs share node links that carry one output each. One is given the highest priority, and 10 s later it still lacks a camera. With the start moved by multiples of 7 ms, 15 of 200 runs failed.

## Cause

A node limits lower priorities to what is left of its allowance. But a link is charged only for what it can write, and it can write only as fast as its share of the wire empties its socket. So the others kept about half, and the highest link gained only a few Mbps a second. Its output measured that as a small link, shed a camera, and waited 15 s before it tried again.

## Fix

While the wire is kept busy and a link of the highest priority has a queue that its own pace does not explain, live outputs of lower priority wait.

## Test

That test. Over 100 starts it fails 8 times without the fix, and never with it.

## What was tried

| Tried | Starts that fail |
| --- | --- |
| Nothing | 15 of 200 |
| The output forgives its first relapse after a new priority | 12 of 200 |
| It admits no camera while frames wait 150 ms | 18 of 150 |
| A paced link shows a full wire after 65 ms, even if its pace seems to hold it | 6 of 150 |
| Lower priorities wait (chosen) | 0 of 150 |

The first form did not ask that the wire be kept busy, which would have let one output's own small link starve the rest. Trying that case showed an older fault: when the link of an output of high priority shrinks, an output of lower priority on the same nodes loses frames in 19 of 100 starts. With this fix it is 23. That is still open.

## Cost

Outputs of lower priority give way sooner on a full wire. The figures are from the simulator only.
