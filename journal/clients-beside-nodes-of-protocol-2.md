# Clients beside nodes of protocol 2

## The problem

During an upgrade, an agent or an output has links of both protocols. Three features ask something of a node that the earlier ones cannot do.

| Feature | Beside such a node |
| --- | --- |
| A relayed subscription | It subscribes plainly, and gets the camera from whichever node has it |
| Stamps on deliveries | It learns nothing of queues from that link, so a gap says `missed` where `slow_output` cannot be proven |
| A standby | It acts as a spare |

## Why a standby falls back altogether

A new node answers `stand_by` and an old one `taken`. Each answer undid the other's state, and standing by claims again, so the two would chase each other at the pace of the round trip. With one new node of three, it would also never hear two say that the other source was silent.

| Option | What is wrong with it |
| --- | --- |
| Ignore old nodes' answers | It never takes over while fewer than two nodes are new |
| Take an old node's grant for news of silence | That grant holds the name there, and it comes only once the agent is silent, so the lease would have a state for each mixture |
| Be a spare while any node that it is linked to is old | A takeover needs seconds, and a hung encoder is not replaced |

We chose the last, since it is what the earlier release did, and it ends by itself with the last node's restart. `EarlierNodes` tests it with one, two and three old nodes.
