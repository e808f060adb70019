# A node said ready while a frame that an agent had sent again had one copy

## Found by

A model that explored shows in simulation, with blackouts.

## How it showed

All nodes came back with old disks. One was ready after 3 s, though 63 acknowledged frames were on only one disk.

## Cause

Every disk had lost those frames. Their agent still had them, as they were under 1.5 s old, and gave them to the first store that answered. It leaves an acknowledged frame's second copy to repair.
That store vouches for what it held when a node first asks, and this node had asked a moment before they came.

## Fix

None. It is open.

## Test

`ready_with_every_disk_old`, which is expected to fail.

## What was tried

This was built, and cured it: a store that has just started vouches only for what it holds after 1.5 s, when no agent has such frames any more.
It was undone, since `recorder-leaves-a-source-that-lacks-the-frame` then withheld frames and `thirty-nodes-on-busy-hosts` split exposures. That was not traced. Most likely the later start only changes their draws, and shows bugs that are open anyway.

We first suspected the restored list of members, and then printed each disk's ranges. Having the agent send a second copy was dropped on paper: it would flood the survivors of a double failure, and could still come after the count.

## Cost

Of the fix that was undone: No node is ready within 1.5 s of reading its ring, and a restart can take one round of repair more, which is a second.
