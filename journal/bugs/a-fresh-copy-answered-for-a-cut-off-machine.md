# A fresh copy of an agent's folder answered for a machine that was cut off

## Found by
Looking for the kind of [a clone that took a hold](../a-clone-or-a-reboot.md).

## How it showed
A folder was copied while its machine was cut off. An agent on the copy closed the original, and `finish` said safe while later frames were only in the original's spool.

## Cause
A successor closed any agent that had told the nodes no more than its note allowed. One that is cut off tells them nothing, so silence passed for an end.

## Fix
It closes the note's writer only with a proof. With none it says so in its manifest, in terms that nodes of e21027e4 already take for "has run on", and passes that on to later agents.

| Proof | Covers |
| --- | --- |
| The same file in the same boot, whose lock it holds | Any restart of an agent, as before |
| The same file on the same machine, which cannot have a twin | A power loss on bare metal |
| The note says that its writer has stopped, with all frames saved or spooled | A shutdown of any machine, even out of reach, and a folder that is moved after one |

The last two still allow for a backup, by the note's watermark. An agent that the list names and the note does not is treated as one with no note.

## Test
`LaterDay.AFreshCopy...` and four `Note` tests failed before. Two of those are the twins, a virtual machine's clone and its power loss. Three more guard the reboots and the move, and passed before too.

## What else was weighed
The machine's id is in the note, and not taken from `.sources`. A copy rewrites that list at its first start, so its second would pass for the original.
Believing a virtual machine's id would spare it the cost below, and leave the false "safe" to its clones.

## Cost
With no proof, the spool is still sent, but the last agent stays open until `finish --without`. Its cameras' files wait for that, and complete outputs wait out their patience. e21027e4 closed it after 3.5 s. That is so in these cases:

- A virtual machine or a container's host loses power, or its agent is killed and it then reboots. Its agent sees just what a clone's does.
- The same happens on a machine whose card's address was changed, or that is not x86 and has no serial number in its device tree. [EC2 instances are spared](../a-clone-or-a-reboot.md#more-machines-that-have-no-twin).
- A crashed agent's disk is moved to a spare, which is the twin of the copy.
- An agent of e21027e4 ends with no goodbye that a node hears, and this release follows it, with or without a reboot. Its note has neither proof, since its boot had no true id.

## What is left
[An agent with no note](a-copy-that-could-make-no-note-closed-the-original.md) was mended later. A copy whose spool is from before a stop, and whose note is from after it, is believed if the nodes heard nothing later.
