# `check` missed a firewall between the nodes that do not conduct

## Found by
A model that tested the operator's tools.

## How it showed
`check` passed. After the conductor's failure, 13,404 frames stayed on one disk, since the other two could not reach each other.

## Cause
Nodes said whom they heard by UDP, and only the links to the conductor were known to work.

## Fix
Each node reports the members that are up and do not answer its link for copies.

## Test
`NodeReports.NameAMemberThatCannotBeSentCopies` and `Preshow.NodesMustReachEachOtherWithCopies`, which failed before the fix.

## What was tried
The like for an output's clock probes is still open. An output probes only one node, so it cannot know that the others are blocked.

## Cost
`NodeReport` has one more list.
