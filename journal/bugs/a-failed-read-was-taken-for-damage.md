# A failed read was taken for damage, and one bad index hid its segment

## Found by

Reading the code. A model that tested the core then showed it. The bad index was a known fault.

## How it showed

Reads of one ring gave EIO for 3 s while it refilled another. Every node was then ready, with 3,945 of 6,312 acknowledged frames on that one disk, which no longer offered them.
At a start, a failed read made a segment look unused, so it was overwritten.

## Cause

A read that fails gives empty bytes, and those fail their checksum like any damage. A segment's batches form a chain, which was followed only as far as its first break.

## Fix

A frame that cannot be read is kept, but left off the node's list, so it gets another copy. It is forgotten once it has failed for a minute on a disk that works. A start waits while the whole disk
fails, and tries a single block four times. Behind a break it looks at each block for two batches of the same lap that follow each other, and goes on with the second, whose checksum the first seeds.
That batch must have the ring's random label, or a payload could pose as one.

## Test

`ReadErrorsTest`. Its last case cuts the power 100 times under a wrapped ring, with the last lap's bytes left where writes did not land, and passed before too.

## What was tried

Following a damaged header's own length is cheaper than a search, but fails in the usual case, in which the whole block is gone.

## Cost

A start reads the unwritten rest of each open segment, which is up to 64 MB. A node whose disk is dead at its start does not vote. A segment whose first block has become zeros still looks unused, and is refilled by repair.
