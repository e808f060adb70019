# A step in a machine's time of day made its spooled frames vanish

## Found by

A model that tested time.

## How it showed

An agent that had started cut off lost power, and came back with its time of day 2 h on. It saved 449 frames, and no recorder or replay got them or a gap.

## Cause

Drafts are dated by the time of day, and only a step back was doubted. The frames were placed 2 h early, before every subscription.

## Fix

They are dated backwards from the new agent's start, pause by pause. A pause that is negative or over 2 minutes counts as one frame period. If the result still precedes the camera's earlier frames, which stores now tell in ClaimAnswer, so does any pause over 2.5 s.

## Test

`By/TimeOfDayIsSet`, with steps of -2 h, 1 minute and 2 h, between agents and while drafts are written.

## What was tried

Always placing them just before the new agent's start was weighed. It would misplace them by the length of every ordinary reboot, where the time of day is right.

## Cost

After a true outage of over 2 minutes these frames, which are `unsynced` anyway, are placed at its end. A step forward of under 2 minutes still goes unseen if the camera has no earlier frames.

## Across a reboot

A machine that has had the cluster's time since it booted can do better. Its agent's note keeps the cluster's time of day at that boot, each later agent of the same boot inherits it, and each draft carries the result beside the machine's own. Such drafts are dated by the cluster's time of day alone, however long the outage was. The test is `By/RebootInACut`.
Counting forward from the note's `reached` at recovery was weighed. The note is rewritten by each agent, so after two reboots it no longer says which drafts it is good for. The cost is one field of the note, and no timer.

For any other machine, no observer can date these frames better. `Twins.ALongRebootAndAShortOneThatSetsTheTimeOfDay` has a machine that was off for 60 s, and one that was off for 5 s while its clock was set 55 s forward. Neither had reached a node, both leave the same spool, and both return at the same moment.
The frames are saved, and are `unsynced` with no basis and no bound, so it is now [an assumption](../../docs/assumptions.md#cameras).
