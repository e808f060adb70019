# A drained seat was a member again after all nodes had stopped

## Found by
A model that tested the operator's tools.

## How it showed
One of five seats was drained, and the cluster was later switched off and on. Status called that node down for ever, and a replacement for another never became ready.

## Cause
A node began with every seat of its settings as a member, and only added those that its disk remembered.

## Fix
A node that remembers the members leaves out the seats that are not among them.

## Test
`Members.ASeatThatHasLeftStaysAwayThroughABlackout`.

## What was tried
Nothing else.

## Cost
A seat that is added to the settings of a cluster with a past becomes a member when it is first heard, and is not shown as down before.
