# One slow node made an output shed cameras on a roomy link

## Found by

The scenario `plain-clients-at-a-trickling-node`, which began to fail after unrelated changes.

## How it showed

A node was throttled to 20 Mbps for 3 s. An output on a link with no limit shed five cameras, and 39 timely frames were withheld. Of eight seeds, four shed cameras and two withheld frames.

## Cause

To tell a slow node from a small link, the output asks the other holders for padding, and compares all that arrives with what its cameras need. The padding stood in only for the waiting cameras, with 40% of the whole on top. But cameras that are late, or wait for a keyframe, send no payloads either. In the trace the need was 113 Mbps, 58 were arriving before the fault, and the padded trial could bring no more than about 100.

## Fix

The padding makes up all that is not arriving.

## Test

That scenario. None of the eight seeds sheds a camera now.

## What was tried

The trace first read as if the padding were a total that the stand-in's own frames had used up. It is sent on top of them.

## Cost

More padding while one node is behind, on links that have room for it.
