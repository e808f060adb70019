# A wiped node forgot that it had lost its history

## Found by

A model that tested the operator's tools. The case of peers that restart was a known fault.

## How it showed

One node was off, and another was replaced in mid-show. It rightly stayed `catching_up`, but was ready once it had been restarted. Replacing the first then lost 2,400 of 5,760 acknowledged frames.
A wiped node was also ready if every peer that knew it had restarted.

## Cause

A loss was inferred from the node's newest frame, against what its peers remembered in memory. One new frame hid it, and so did their restart.

## Fix

The file of facts keeps that a node has lost history, until it has caught up. Until its peers have answered, it also keeps the newest frame that the start found. Peers keep each member's ring
identity and newest frame in theirs, and take a new identity only from a node that has caught up.

## Test

`DiskFaultsTest.AWipedNodeStillWaitsAfterItHasSavedFramesAndRestarted`, `AndSoDoesOneWithAnOldDisk` and `AWipedNodeWaitsThoughEveryNodeThatKnewItHasRestarted`.

## What was tried

Having every empty disk wait for every member needs no memory. But a new cluster with one seat yet to start would never be ready, nor a spare that came to help.

## Cost

One small file is replaced every 10 s in a show. After a blackout in mid-show, a disk that is less than 10 s out of date is not told so. Nobody knows of a wipe if all the nodes that are up were wiped together.
