# A key that may publish could hold 31 MiB of a node's memory on each link

## Found by

A model that tested the guards.

## How it showed

Each link that sent most of a 30 MiB frame made the node grow by that much, and a key may have 4,096 links.

## Cause

The limit on an unfinished message was for one link. So was the limit of 60 MiB on messages that come by a spare connection ahead of their turn.

## Fix

A message of over 1 MiB takes its declared size from an allowance of 248 MiB for the link's key. A link that finds no room is not read until it has its turn, so an agent only waits, and a link that stalls ends after 15 s as before.
A key's links may hold 240 MiB of messages that are ahead of their turn, and past that the newest are closed.

## Test

`MessageSize.AKeysLinksTakeTurnsToGatherLargeOnes`. The second limit has no test.

## What was tried

We first closed the links whose messages had been unfinished for a second. That bounds memory only by the speed of the link, and would have cut off agents that send large frames over slow uplinks.

## Cost

Machines that share a key share the allowance. While eight of them are each in the middle of a frame of the greatest size, the others' large frames wait.
