# Recalled nodes had no rack

## Found by
`sim --explore 1` with `--racks --seed 150300492`, and with `--recordings --racks --seed 151500529`. Each acknowledged a frame with both copies in one rack. Nothing was lost.

## Cause
Seats that have lost their disks learn of the other nodes from processes that outlived them. They took each node's name and address, and dropped its rack. A node with no rack is a domain of its own.
Its rack came back once a conductor heard it, but an agent can reach it sooner. Printing the copies at each acknowledgement showed 6 such pairs in the first show, and 23 in the second.

## Fix
A recalled node keeps its rack. It also shares it with the nodes of its host, or a seat with no rack would now pass for being apart from it.

## Test
`recalled-nodes-keep-their-racks` fails without it. Of that show's first 16 seeds, 13 failed before and none after.

## Wrong guess
Both shows drain a node, so it looked like [two copies in a rack that drained](two-copies-in-a-rack-that-drained.md). But the agents asked for two racks throughout, so that bug's stricter rule would not have applied.

## What is left
A blank seat knows the other seats' racks only from its settings. If they are declared elsewhere, the same can happen until a conductor hears those seats. That is from reading, and is a [known issue](../../docs/known-issues.md).
Taking their racks from the reminder needs a new version of the view, but that version counts members, and decides which seat stands. It would also miss an agent that starts before any reminder.
