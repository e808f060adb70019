# A hold passes on only with proof

## The problem

A cursor or a folder carries its hold's id, so a copy carries it too. A newcomer took the hold if the nodes had seen the last author hang up, or if that one had the same name and was silent. A copy that started while its original was cut off therefore took the original's hold. The nodes kept only the history for it, and `finish` said safe. The same went for a gateway's paused client, and for an agent's folder with no note.

[An earlier attempt](bugs/a-copy-took-a-paused-namesakes-hold.md) gave the newcomer its own hold unless the nodes had seen the end. Every power loss and every move to another gateway then left a hold behind, and it was taken back.

## What was chosen

The same rule, with more kinds of proof. A hold now says where its author runs.

| Proof | Who has it |
| --- | --- |
| The author hung up | The nodes. They write it as a record of its own, so it outlasts their restart and reaches the others. |
| Its machine has booted since, or its process is gone | A newcomer on that machine |
| A gateway's client hung up | That gateway, which tells the nodes. A gateway's own hanging up proves nothing, since it also does that for a client that is paused. |
| It is the same client, at another gateway | The `instance` in its Hello, or on a local socket the kernel's word of its process |

With none, the newcomer takes a hold of its own, and the old one stays until an operator gives it up. A machine's id hashes `/etc/machine-id`, its host name and a card's address. If any of those changes, or there is no card, as in a container, the proof is missing, which is the safe side. Two machines that share all three still pass for one, so [only bare metal has that proof now](a-clone-or-a-reboot.md).

An agent with no note closes its predecessor only if the list beside the spool names this very file on this machine.

## Options

| Option | Why not |
| --- | --- |
| A node marks the end by writing the hold's next version | That would reopen a hold that an operator had just given up, and looks like a rival to a recorder. |
| Keep the fact in the nodes' memory, as before | A program that is killed in the evening, with everything switched off after it, would leave a hold each morning. |
| Fence the old author when a newcomer takes over | The original is then unprotected for just as long as it is cut off. |
| Fall back on the name for holds of an earlier release | It is the same guess, and the nodes see those authors hang up as before. |

## Wrong guesses

We took the protocol page's word that a client's `instance` is one for its process. Our own example sent zeros, and the test client drew a new one for each connection. Both are mended, and the changelog has the step. Then a client that a model had written from the protocol page left a hold at each of five deaths of its gateway, for the same reason. So on a local socket the gateway now asks the kernel for the process. It comes in the link's address, which saves every wrapper of a link another method.

## What it costs

An output that resumes on another machine after a power loss leaves a hold, which status reports and `finish --without` closes. So does a gateway's client on TCP that restarts after its gateway has died, unless their machine has rebooted. Three tests resumed on another computer after a power loss without meaning to test that, and now end their first output by a crash. No hold state and no duration was added.
