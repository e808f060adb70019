# A run turned up after its recording was whole

## The problem

One explored show in 1,000 left 11 acknowledged frames out of a recording. The recording ended at 17.80 s. A machine lost power at 19.06 s while its slow encoder was stalled, and returned at 21.91 s.
The new agent's first watermark, 54 ms later, said that it had listed everything before 18.76 s, and it closed its predecessor. So at 22.10 s the recorder called itself whole. At 22.14 s the encoder opened its camera again, with frames from 17.25 s on.

`finish` did name the lack. But the recording's hold was complete, so the nodes kept those frames only for the history.

A stall in an open run had been [dealt with](../record-as-a-copier.md): the agent waits 10 s, and the nodes then keep whatever comes later still. Neither protection outlived the agent. `ingest` holds frames across an agent's restart as a matter of course, so this needed no stall in real use, only a recorder that looked in the moment before `ingest` reconnected.

## The options

| Option | Outcome |
| --- | --- |
| A new agent's watermark says nothing at first | Not built. Zero means that nothing is known, so each agent's start would hold up clips and replays of any time. |
| For its first 3.2 s, its watermark allows for a stall of 10 s as well | Built, and taken out. An agent that died in that time left the earlier watermark behind for good, and `CrashWhileNumbering` showed a complete output that waited there, 410 frames short. |
| A recorder allows those 10 s itself, while a source is heard whose watermark has yet to pass its own start | Built. It delays only recordings that ended in the 13 s before that start. |
| The recorder presumes that every run which died with its agent may go on | Not built. An agent that is stopped properly ends its runs just as an encoder does, so every show would end with a warning. |
| A node honours a complete hold again once a manifest lists a run of its time that the hold has never heard of | Built. It needs no timer, and covers any length of stall, and an encoder that never opened. Status and `finish` say to repeat the command. |

Honouring every complete hold for ever was simpler. But a node keeps 1,024 of them, and would set each against every log twice a second.

## A wrong guess

A longer absence of the agent was expected to show the loss more easily. It did not: a recorder that sees the reopened run while that is still empty presumes it to be later, which the nodes already honoured.
