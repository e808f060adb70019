# An adopted ring was refused at the next start

## Found by

A model that tested the operator's tools.

## How it showed

After `key rotate`, each node was started once with `--adopt-ring`, as the manual says, and was ready. At the next start, with no flag, two of three exited with
"its ring holds another cluster's frames". That is a majority, and the message's first advice is to remove the ring.

## Cause

Adopting wrote nothing. The new cluster's label reached the disk only in the next batch of frames, and an idle node writes none.

## Fix

The file of facts beside the ring names its cluster and the clusters that it was adopted from. A node that adopts is not ready until that is synced.
The file names the former clusters, and not just the present one, so that a third cluster's ring put in its place is still refused.

## Test

`AdoptionTest.OneStartAdoptsARingThoughNoFrameIsSaved`.

## What was tried

An empty batch with the new label would have needed no file. But a full ring would have given up a segment of history for it, and a ring forgets the former cluster once it
has gone round, while an agent may still have a spool from then.

## Cost

One small write at the first start under a cluster.
