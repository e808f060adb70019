# `finish` took a spare gateway for the one that had died

## Found by
A model that tested the operator's tools.

## How it showed
A spare ran the show file under a dead truck's name. 420 of 677 pictures were in neither recording, and `finish` said safe with no gap.

## Cause
Any later output of a name stood in for a silent one.

## Fix
The recordings of a gateway that was replaced at another address are awaited, until it returns or they are given up.

## Test
`Finish.ASpareUnderASilentGatewaysNameDoesNotHaveItsRecordings`, which failed before the fix.

## What was tried
On paper: going by the output's own address. A client that takes its cursor to another gateway changes that too, and lacks nothing.

## Cost
A spare that shares the first one's folder lacks nothing either, but needs `--without`.
