# Added nodes were forgotten when the cluster stopped

## Found by

A model that tested the operator's tools.

## How it showed

Two added nodes booted 25 s after the seats. Meanwhile status listed three nodes, `finish` said safe, and a recorder passed 1,800 saved frames as `late`.

## Cause

Members were kept only in the view, which began again from the seats.

## Fix

Each node keeps the members in its file of facts, with the time at which it learned of them. That time ranks its view before the first election, and only the best informed seat stands.

## Test

`DiskFaultsTest.AddedNodesAreRememberedThroughABlackout`.

## What was tried

Joining all the nodes' lists would need no ranking, but one old disk would bring a retired node back. `AnOldDiskDoesNotBringARetiredNodeBack` guards that.

## Cost

An added node that is switched off stays a member, and shows as down, until it is drained. Stopping the cluster no longer removes it.
