# The only copy went to a cut-off node

## Problem

A node was once cut off from the other nodes and from a live output, but not from every machine. The output lacked 26 timely frames. Nobody could repeat it.

With roomy uplinks, 48 simulated shows of that fault lost nothing. With uplinks of 1.6 times their cameras, 24 of 24 froze for over 2 s. Such an agent sends one copy, which its store relays.
The cut-off store answered the agent promptly, so the agent went on choosing it, and sent each frame elsewhere only when its relay had gone unconfirmed for 2 s.
When the loss was first seen, agents on roomy LANs [also sent one copy](../one-link-is-not-the-wire.md), so this is the likely cause, though not a proven one.

## Options

| Option | Verdict |
| --- | --- |
| A shorter wait for the relay | The confirmation comes after a disk write, so a slow disk would double the traffic of an uplink that has no room for it. |
| Send both copies directly | Two thirds of the cameras would double, which is more than such an uplink carries. |
| The store says that its relay fails | Both ends of the broken path would say so, and the agent could not tell which to leave. |
| The store says that no other store answers it | Chosen. Once one relay link has been silent for 150 ms, it calls every member. 0 of 24 shows lose a frame. |

The agent leaves that store only while it sends one copy, and two others can relay. Otherwise a cut between all nodes would leave it nowhere to save.
