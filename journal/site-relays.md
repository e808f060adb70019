# Site relays

## The problem

Thirty outputs at one site pulled thirty copies of their cameras over one line. A relay must bring each camera once, and its death must not show.

## What a relay is

| Option | Verdict |
| --- | --- |
| A gateway, which hands out finished groups | Its clients stand still for up to 2 s when it dies, and plugins cannot use it. |
| A proxy that shares frames between its clients' own links to the nodes | Every output's notices and credits still cross the line, and each sheds for itself. |
| A node with a ring in memory, which agents or holders push to | Cameras that nobody watches would cross the line, and placement would have to know of sites. |
| A store's live side, fed by a live output's supply side | Built. Outputs fail over between two relays as they do between two nodes, and the relay treats the line as one output would. |

A relay has no clock. It asks the nodes for the union of its readers' credits, so it needs no declared asymmetry, and adds nothing to any bound.
An output blames a source only once the nodes have spoken. A relay answers promptly even when its line is dead, so its notices say how far behind the nodes' word is.

## How two share a line

| Option | On the line | When one dies |
| --- | --- | --- |
| Both pull everything | Two copies | Nothing to do |
| Each pulls half, and they swap | One copy | Half the cameras move. But two relays would each shed and probe for room on one line, and priorities would hold only within each half. |
| One pulls, and the other copies it (built) | One copy | All move, over links that are open but idle |

Only the last was measured. With 30 outputs 70 ms away and 16 Mbps of cameras, the nodes sent 24 Mbps in all, through four changes of relay, and all 216,000 frames arrived.
By TCP on real packets, a drill of that show failed with 30 outputs, and held with eight. The cause was not traced. By the lane it held with 30, and in the simulator the nodes sent 18 Mbps.
The two need no majority. If they cannot hear each other both pull, which costs room and never a wrong answer.

## Hot cameras

Both holders used to push a hot camera to further nodes. Those nodes now pull it with a relay's code, when a reader asks. With 48 outputs of one 50 Mbps camera on six nodes, a node takes in 50 Mbps where it took up to 96, and the busiest sends 543 Mbps where it sent 602.
At first no reader moved to them. The holders let their frames gather, as for any reader with time to spare, so they never seemed level with the holders. They now ask for each frame at once.
They also had their readers' priority. Where 200 readers had already filled the holders' links, they queued with those, and 35% of the frames arrived. With the highest priority, all do.

## The gateway

Each live client of a gateway had its own links to the nodes, with a tap that shared their frames. The gateway now has a relay inside it, and one set of links. An output there still answers for those links, so a gap that they cause is `slow_output` and not just `missed`.
The gateway's tests found four faults that sites had too. A relay kept pulling a camera for a second after its last reader left, and ranked equal cameras by when it had first pulled them. Its outputs did not report the cameras that it shed. With one node left, they were blind where they should have said `late`.

## Readers with different delays

One credit stands for all of a relay's readers, and three bugs came from what it could not say.

- A reader with a long delay joined beside short ones, and wanted frames that the nodes had sent as headers only. The relay asked again before its credit had moved back, or not at all in a pull's first 1.5 s. It now passes on a new reader's credit at once, and asks again after that. Holding the request back instead would save a few repeated frames, but the pull's place in the log moves on meanwhile.
- A relay took its most urgent reader's deadline from that reader's `since`. A gateway is itself a relay, and its `since` is of its longest delay. When a node stopped getting a camera, the site waited 200 ms for a frame that had 159 ms left. I had blamed the rack's return and the dead network, which only moved the camera. The shortest delay was in the credit all along, as `in_time_below`.
- A gateway that restarted within 25 ms called a frame `missed`. That was first put down to a relay's death beside it, but needed none: the absence was too short to be noticed. An output that resumes from a cursor now knows that it has stood still.

## Who gives way

Of two relays that both pulled, the one that had begun later kept the job. That is right when it took over from a deaf partner. But one that is cut off from everything also begins later, and on its return its partner gave way 400 ms before it could be read.
A relay that has been deaf now loses its claim, and none gives way until its link to its partner is up.

## Two networks

At first each relay of a pair had an address on one network. That outlasts the loss of either a relay or a network, but not both: in `relay-and-rack-fail-while-a-network-is-cut` a picture froze for 3.8 s, and 2,382 of 11,520 frames were withheld.

A relay now listens on both, and outputs reach it by twin links, as they do a node. That needed no new logic, since a relay was already a member to them. The same show withholds nothing in 21 seeds, with a worst freeze of 0.24 ms.
A relay could have told its second address in its Welcome, with no setting. But an output that starts while the first network is down would never hear it.

The link by which the pair agree is a single one, which calls again by the other network. Both pull until it has, which costs only room on the line.
