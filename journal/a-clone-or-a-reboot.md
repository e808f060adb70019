# A clone, or a reboot

## The problem
A newcomer took a cursor's hold if its machine had the same id and another boot. A clone of a virtual machine has just that, while the original may only be cut off. The nodes then kept nothing for the original, and `finish` could say safe.

## Can it be decided?
Pause a virtual machine, copy its disk, and cut it off. Starting the copy gives the nodes and the newcomer all that a power loss and a boot would: the same disk, ids and address, and the same silence before.
A note in the folder of the last word that the nodes heard would only narrow the window, and a cursor is stored by the user's program. So between those two it cannot be decided.
But a clone needs a hypervisor, or software that sets a card's address, and a machine can tell whether it has either.

## Options
| Option | Verdict |
| --- | --- |
| No reboot is a proof | Safe, but each power loss of any recorder leaves a hold, which fills the disks until somebody gives it up. |
| A setting that says that the machine is one of a kind | The user would state what the kernel already knows. |
| The firmware's UUID in the id | Only root may read it, and a restored machine keeps it. |
| **A reboot is a proof only on bare metal, with a maker's address on its card** | Chosen. Everything else takes the safe side. |

A second path had the same hole. A clone with the original's address answers a node's probe with a reset, which looked like the author's hanging up. A hang-up now passes a hold on only within 2 s of the author's last word, or while its machine answers probes. That is the one new duration.

## More machines that have no twin
The first rule knew bare metal only by x86's flags, so every Raspberry Pi and every cloud machine needed `finish --without` after a power loss. The last release had not.

| Fact | Verdict |
| --- | --- |
| A device tree with a serial number and no `hypervisor` node | Kept, as proof of bare metal. The card's address still tells the boards apart. |
| An EC2 instance's id, which any user can read as the board's asset tag | Kept, and made part of the machine's id. A machine that is made from an image has another. |
| No known hypervisor among the firmware's names | A list of names is never whole, so its silence proves nothing. |
| The VM generation id, which changes at a clone and not at a reboot | Just the fact that we want, but we found no way for a process to read it. |
| cloud-init's instance id | Where it comes from a seed disk, clones share it. |

Both were tested only on made-up `sys` folders, and not on such machines.

## Cost
On any other virtual machine, a power loss leaves a hand-run recorder's or a library's old hold open until `finish --without NAME`. So does an output that hangs for 2 to 10 s, is killed, and resumes on another machine.
A show file's recordings are not affected: their hold goes by the machine's name, and a clone's folder gets every frame that the hold lets go.

## What is left
A machine that is cloned with its memory, and two cards with one maker's address, are assumptions. An agent's folder [had the same hole](bugs/a-fresh-copy-answered-for-a-cut-off-machine.md).
