# Old camera names cut outputs off

## Found by

A model that tested the guards.

## How it showed

After an agent had used 33,792 names, a switcher that added a camera which had not started got none of its four others.

## Cause

A reader could name a new camera only while the node knew fewer than 32,768 names of either kind, and the refusal closed its link.

## Fix

Names that were written and names that are only awaited each have 65,536 places. A link's first 512 cameras are never refused.

## Test

`StoreTest.NamesThatWereWrittenAndNamesThatAreAwaitedDoNotCrowdEachOtherOut`.

## What was tried

Forgetting a name once its frames are overwritten would be better still, but its number is a slot on every repair link.

## Cost

A node's table of names can be twice as large.
