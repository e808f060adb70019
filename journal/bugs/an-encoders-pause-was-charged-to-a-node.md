# An encoder's pause was charged to a node

## Found by
A model that tested the two pages.

## How it showed
An encoder paused just after a node's failure had cost the majority. The freeze was listed under that node.

## Cause
Without a majority a page recorded no problem of a camera, since the page may be the one that is cut off.

## Fix
What a machine that is still heard says of its own cameras is recorded all the same.

## Test
`BlameTest.AnEncoderThatPausesAsTheMajorityGoesIsBlamedItself`.

## Cost
None.
