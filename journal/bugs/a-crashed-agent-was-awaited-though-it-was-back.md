# Recorders waited for a crashed agent whose machine was back

## Found by

Models that tested earlier fixes to how recorders wait, on real processes.

## How it showed

An agent crashed and started again with nothing spooled. Recorders stood still for 5 minutes if it had a new address, or if it came within 2 s of a crash in a short outage and lacked one of its cameras.

## Cause

Stores could only guess that an agent was the successor of another. One at another address might be a spare, and one that came while the old link lingered might be a clone.

## Fix

An agent that has locked its spool leaves a note beside it, with its instance, the kernel's boot id and the file's inode. If those two still match, the next one knows that this instance is dead, and names it once it has nothing of it left to save.
A store takes that as its goodbye, and repeats it when a lingering link ends.

## Test

`NotedAgent.*`, and `test_an_agent_leaves_its_instance_beside_the_spool_until_it_finishes`.

## What was tried

The first version had only the instance in the note. A spare that was made from an image of the running machine would then have answered for that machine's backlog, and nothing on a disk tells it from a rebooted original.
Asking again 4 s after a refusal was dropped on paper: a clone that was cut off just then would lose its backlog.

## Cost

One small file beside the spool, and 8 bytes in a Release. A machine that reboots and changes its address is still waited for, as is any whose disk refuses the note.
