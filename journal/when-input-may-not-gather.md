# When input may not gather

## Problem

A busy loop [sleeps between reads](cpu-for-a-show.md): an agent for 10 ms, a node for 4 and an output for 5. That saves much CPU, and costs nothing at a delay of 1.4 s. It cost frames in two cases.

**A short delay.** When a source dies, its frame passes the agent (10 ms) and the other holder (4), is noticed (1), read (5), given its grace (8), fetched (4) and read again (5). That is up to 37 ms, and a delay of 40 ms leaves 33.
The simulator does not delay reads, so it never showed this.

**A large frame.** The kernel puts off acknowledgements while data lies unread, and on a LAN BBR's window is about 195 kB. A sleeping output therefore took 195 kB in 5 ms, or 310 Mbps on any wire, until BBR had learnt better.
First keyframes of 6 MB took 60 to 85 ms to be acknowledged, and 77 of 100 seeds of one scenario failed. We had blamed cold links, and planned to warm them with padding.

## Options

| Option | Result |
| --- | --- |
| Never sleep | Not tried again. Every show would pay for what few need. |
| Hurry whenever some frame has under 100 ms to spare | Rejected: one slow encoder at the default delay would keep every node awake, and a camera's first frame would not be covered. |
| Hurry for outputs whose delay is 125 ms or less | Chosen. The output and its stores know that from its credit, and stores tell their agents in receipts. An agent stays so until its link is renewed. In one drill of 240 cameras each way, the 60 agents went from 1.6 to 2.0 cores, and nodes and outputs did not rise. |
| Warm LAN links with padding | Not needed. |
| An output does not sleep in the middle of a message of 192 kB or more | Chosen. Nodes already stayed awake in the middle of any. |

The simulator had every reader sleep always, so for nodes it was harsher than the real driver, and part of the 77 failures were its own. It now follows both rules.
With them that scenario withholds nothing in 100 seeds, and seven shrunk shows with cameras of up to 250 Mbps, at delays of 40 to 100 ms, all pass. We did not measure the two rules apart there.

## What drills at 40 ms really lost

The sum above is a worst case, and we never caught it happening. Timestamps at each hop showed other causes. All figures are from a 32-core machine with a load of 70 to 140.

| Drill | Lost | Cause |
| --- | --- | --- |
| 24 cameras on six cores, over real packets | 2 to 3% in each of six runs, three before this change and three after. All but one of the holes began with a camera's first three frames, and none with the node's failure. | The drill's packet switch is one thread for each machine, and took 60 ms over the 24 first keyframes and their copies. |
| The same with `--network sockets` | Nothing, in three runs before and three after | |
| 240 cameras | 0.6 to 14% | Below |

In the large drill, a node's loop spent about half of each long turn waiting for a core, up to 55 ms. That hides most else, so none of the next three changes has a figure of its own. The traces showed each cause.

- **The first keyframes**, 150 MB in all, reached outputs over 80 ms. A link's window began at 128 kB and doubled once a turn, if the link had drained. A reader in haste now has the largest window until its link proves slow.
- **Fifteen worker threads** were started in the middle of that burst, in writes of 12 to 21 ms. They now start once a reader is in haste.
- **Recorders** begin 4.5 s behind, and read that backlog as fast as they can. Three drills of three lost live frames at 4.5 s. While a reader is in haste, a node now gives recorders, replays and repair 300 MB/s together.
  A fixed limit would have left a larger recording behind for good, so it grows by a tenth each second that it binds. A recorder near the end of the history has none.

With the load down to 20 to 40, one large drill before all this withheld 2,062 frames, one with prompt reads alone 7,076, and two with the three changes 223 and 830. Neither of those two lost a frame at 4.5 s. No drill has yet lost nothing.

Fewer frames count as timely since agents read promptly: about 34,000 in the small drill, against 50,000. We guess that an agent now takes the core from its test encoder between two cameras.
