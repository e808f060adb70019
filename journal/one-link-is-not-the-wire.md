# One link is not the wire

## Problem

Three bugs drew a conclusion about a whole wire from a look that could not support it.

- **An agent took a burst for a queue.** It read its sockets once in 50 ms, which is three periods at 60 fps, so its ticks kept meeting a whole exposure that
  had not yet been offered to the kernel. On an unlimited LAN it sent one copy, and a node's pause then cost timely frames.
- **A node took one far link for its wire.** The padding that warms up a far link waits in TCP's slow start. On a quiet node that was all the traffic, so the allowance
  fell to about 13 Mbps, and never expired. Outputs of lower priority on the LAN were shed for 2 s when the cameras began.
- **An output padded for cameras that did not exist.** `serve` asks for every sound track that a camera might have, and each was padded with 8 Mbps for 30 s.

## Options for the agent

| Option | Verdict |
| --- | --- |
| Drop the test | Not tried here. It is what ends a trial of two copies quickly on a thin uplink. |
| Leave out what this turn of the loop queued | Rejected on paper. On a link of three times the cameras, an exposure still takes two thirds of a period to leave, so some phase still fails. |
| Take the least that was unsent over the tick, just before each frame joins | Kept. It does not depend on the phase, and it replaces the rule of two ticks in a row. It costs about one system call a link in each tick. |

A wrong guess: we expected a simulated show at 60 fps to repeat the bug. None did, since the simulator does not gather its turns as the real loop does. At 20 fps, on links of 100 Mbps,
24 agents fell to one copy 16 times, and now never do. The test hands over bursts at the tick's own period, in five phases, and one of them failed before.

Real drills had 24 cameras of 8 Mbps with 5 ms in their encoders, two outputs, a power loss and a pause. The old and new builds ran side by side on seven cores of a machine
whose load average was over 100, from builds at idle priority. The new build also had the changes of [the next entry](links-that-collapse.md). These are the shares of frames that arrived:

| Delay | Before | After |
| --- | --- | --- |
| 40 ms | 89.6%, 89.5%, 91.1% | 95.1%, 95.2%, 94.9% |
| 60 ms | 92.5% | 99.4% |
| 80 ms | Not run | 99.8%, 99.9%, 97.5% |
| 100 ms | Not run | All, three times |
| 140, 200 and 250 ms | 98.1%, 98.0%, 99.0% | All |
| 300 ms | 98.4%, 98.9%, 99.4% | Not run |
| 400 ms | All, three times | Not run |

So the lowest hitless delay fell from between 300 and 400 ms to between 80 and 100. We did not trace what is lost below that.

## Options for the node

Ignoring far links altogether would have ended priorities in a cluster whose outputs are all far. So three rules were kept, and were measured only together:

- A far link that is still speeding up has no say.
- While near links are open and none of them has a queue, far ones have no say. An allowance that only far links showed is dropped when a near one opens.
- An allowance is forgotten after a second with no queue and nothing waiting for it.

On nine nodes with eight far outputs, 5,189 of 99,840 timely frames were withheld, and now none. The cost: where a fair queue squeezes only a far link, and the near
ones are light, the node no longer notices. A narrow link on the LAN can still pass for the wire of a quiet node while it is open.

An output now pads only for a camera that some agent has. A camera of 0.4 Mbps put 60 to 100 Mbps on a real line, and now puts 0.62.

Random shows did not change: of 500, 5 failed before and 4 after, and with `--paths` 18 and 18.
