# Two short rings left frames unsaved for good

## Found by

A model that traced the losses of `six-times-on-three`.

## How it showed

One node was down, the rings could not grow, and one disk lagged by more than a ring. 937 of 3,360 frames were never acknowledged. They stayed in the spool, and `finish` waited for ever.

## Cause

Each node saved a frame and overwrote it before the other had it. An agent sent a frame to a node that had forgotten it only beside a copy that counted, so that a lone short ring would not be sent the same frames for ever. With both forgotten, there was nowhere to send it, and it left the queue.

## Fix

The agent sends a frame to the nodes that forgot it whenever that makes both copies. One rule now covers one such node and two.

## Test

`both-nodes-forget-an-unsaved-frame.toml`. Of its first 30 seeds, all failed and none does.

## Cost

Five more lines, and no state or duration. While one disk lags by more than a ring, a frame can be sent several times, within the backlog's budget.
