# A seat retired just after another had died

## Found by

A model that read the code of `drain`.

## How it showed

One of three seats was left, so there was no conductor.

## Cause

The node judged by its view, which shows a death only after a lease or an election. Its wish to leave then stood, whatever it learned later.

## Fix

A seat gives up its vote only while it has just heard enough nodes that can make a majority without it.

## Test

`Retiring.ASeatStaysWhileOneThatHasJustDiedLeavesNoMajorityWithoutIt`.

## Cost

The drain waits until the dead seat is back. One that dies in the last 400 ms, or after the drain, still leaves too few unless there is a spare node.
