# A node said ready while a frame that an agent had sent again had one copy

## Found by

A model that explored shows in simulation, with blackouts.

## How it showed

All nodes came back with old disks. One was ready after 3 s, though 63 acknowledged frames were on only one disk.

## Cause

Every disk had lost those frames. Their agent still had them, as they were under 1.5 s old, and gave them to the first store that answered. It leaves an acknowledged frame's second copy to repair.
That store vouches for what it held when a node first asks, and this node had asked a moment before they came.

## Fix

A store that has just started vouches only for what it holds after 1.5 s, when no agent has such frames any more.

## Test

The scenario `every-disk-returns-old-as-an-agent-resends`. Of 300 seeds, 132 had a ready node beside a single copy before the fix, and none after it.

## What was tried

The fix was undone once, since `recorder-leaves-a-source-that-lacks-the-frame` then withheld frames and `thirty-nodes-on-busy-hosts` split exposures. The first of those fails on 10 of 40 other seeds without it too. One random stream drove the whole simulation, so a later start changed every draw. Both passed when the fix went in again.

We first suspected the restored list of members, and then printed each disk's ranges. Having the agent send a second copy was dropped on paper: it would flood the survivors of a double failure, and could still come after the count.

## Cost

No node is ready within 1.5 s of reading its ring, and a restart can take one round of repair more, which is a second.
