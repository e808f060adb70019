# `finish` and a renamed recording waited for each other

## Found by
Seed 98900312 of `sim --explore 1 --recordings --show-file`, which ran out of events.

## How it showed
A recording was renamed and then moved, and a capture machine died. Every 5 s the renamed one's last run ended with "has passed to another recording", and `finish --without` of that machine never ended.

## Cause
The folder's last owner keeps its hold open while a silent machine may have frames for it. The renamed recording needs that folder for its own 20 frames. `finish` stored the operator's word on the machine only once no recording lacked anything.

## Fix
If all that `finish` awaits is recorders that are reading or have ended, it gives up the named machines at once. It already did so for frames that waited in chunks. It has then heard every node that it needs, so it knows who is silent.

## Test
`scenario.show-renames-and-moves-a-recording-beside-a-dead-machine` ends after 67 simulated seconds. Before, it was given up after 357. Six other seeds of that show all failed before, and all pass.

## Cost
A `finish --without` that is interrupted at that stage has already closed the machine. That lapses if the machine returns.
