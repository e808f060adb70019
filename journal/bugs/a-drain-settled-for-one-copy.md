# A drain settled for one copy

## Found by

A model that tested the operator's tools.

## How it showed

Two drains that began together on three nodes both said "has left", with all 1,800 frames on the last disk. So did one drain while another node was shutting down.

## Cause

Only the command checked that two nodes stay, and only once. With fewer than two peers, the node made do with one copy elsewhere. The command also said "has left" as soon as the node was off the
member list, before its last count.

## Fix

A node leaves only once two others have its frames, and two members are up. The command waits for it to exit, and fails with advice if for 15 s there have not been two others.

## Test

`DiskFaultsTest.ANodeLeavesOnlyOnceTwoThatStayHaveItsFrames`.

## What was tried

Refusing the second order at the node would still race, since neither node has yet heard of the other's.

## Cost

Two drains that block each other go on until one node is restarted.
