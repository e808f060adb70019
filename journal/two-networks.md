# Two networks

## The problem

A broadcaster's plant has two networks, and a node had one address. One network must be able to die silently, flap or lose a direction, under switchers with a delay of 100 ms, with no frame withheld and no extra copy of any frame.
Such a frame has 75 ms to spare. TCP may put off an acknowledgement for 40 ms, and an agent needs 80 to 130 ms to call a link dark. So nothing on a live frame's path can wait to find out that a network is dead.

## The options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
| --- | --- |
| Give each node one home network, and put the copies on nodes with different ones | Three nodes cannot be coloured so that every pair differs. One node would hold every camera, where each now holds two thirds. |
| One link with a standby connection on the other network, which takes over when the first is stuck | It needs a timer shorter than the frame's 75 ms and longer than a delayed acknowledgement, on the agent's hop and again on the output's. |
| Send everything on both, as SMPTE 2022-7 does | It doubles the traffic, and two copies are already sent. |
| Have agents and outputs agree on a network for each pair of camera and node | They disagree whenever they see a node's health differently, which is just when it matters. |
| **Twin links for live frames** | Chosen. It doubles the links and notices of agents and live outputs, and no payload. |

## What was built

An agent has a link to each node on each network. Its best store gets a camera by one network, and every other store by the other. If one of the two has only one working cable, the other store's copy takes the other network.

An output subscribes at each store by both networks, and one of those links is the source. It needs no agreement with the agent: whichever copy survives, its notice comes by the network that survives. The rule that already covered a dead node then fetches the frame.
Everything that counts stores, such as whether the output is blind, takes the better link of each pair. A link that is down beside a twin that is up is not subscribed at all, so a laptop on one network behaves as before.

Other links have seconds to spare. They go to the other address once nothing that they sent has been acknowledged for 450 ms and six round trips. The old limit of 3 s of silence would have broken the promise that recorders resume in 2 s.

That missed a network which only loses packets, since TCP then stalls for seconds but never quite stops. Such a link now also moves once it has resent two packets more than 8% of those that it sent. Each move doubles that proof until 150 packets in a row arrive, so a path that loses alike on both networks soon keeps its connection.
It sees only the loss of what it sends itself, which for a recorder is its requests.

| A complete output of 48 cameras, on real processes on a shared machine, one run each | Pauses before | After |
| --- | --- | --- |
| Each network in turn loses 20% for 7 s | 3.6 and 3.9 s | 0.7 s, and one that was shorter |
| One network is dead for 7 s, and the other then loses 36% | Up to 6.4 s in other runs | Under 0.7 s |

Beacons and clock probes go by both networks, and are small.

## What had assumed one link to a node

- A store called an agent silent when the session that had last claimed a camera went silent. That would have freed the name of a camera on air. It now keeps each of the owner's sessions.
- Two grants of a name, or two answers about a cursor's cluster, could have come from one node.
- A copy that was sent again by the twin could have counted as the second copy, where both may be on one host.

## Clocks

Every round trip limits the time, by whatever path. But a distant site also subtracts its idle round trip, and queued clocks lean on the floors of each direction. Both belong to one path.
With one idle round trip for both, the shorter path's would hold, and a longer second path would look like a queue for ever. A second path that is as long and lopsided the other way moves the two floors in opposite directions, which is how a step of the clock looks.
So each network has its own idle round trip, learned while both work, and the floors begin afresh when the usual network changes. The simulator's second network is always lopsided the other way.

## What failed

The first version passed dead and one-way networks, and withheld frames in two of three seeds when one flapped: 1,358 and 368 of 93,600. Two stuck links are the agent's sign of a full uplink, so it began to send one copy and have a node relay it. The next cut took that only copy.
An uplink now counts as full only if each network in use is, and copies that take different networks are never relayed. That show then passed 24 of 24 seeds, with a worst freeze of 0.8 ms.

On real bridges, an output warned for a moment that no node answered, because both of its links for the view were on the network that died. They now keep to different ones.

Of 620 explored shows, three withheld frames at outputs 18 to 100 ms away, all under a network that flapped. Cameras stayed on it, were added on it, or were moved back to it to even the load.
A link now counts as shaky if it was interrupted in the last 30 s and its twin was not, or if it loses far more. Cameras leave it, and fetches avoid it. That mended two of the three.

In the third, the output asked the right store in good time, and we first suspected a cold link. But the node had one schedule for what it took to be one wire. A switcher of higher priority had a queue on the dead network, so the node held back lesser outputs on the good one.
A node with two networks now has a schedule for each card, and finds a link's card by the route to its peer. Having outputs name their network was simpler, but recorders and repair change network without saying so, and would then have escaped the rule that live frames go first.

An output took a frame's absence from every other store's notices as proof that its own link was slow. But a cut can take the other copy before it reaches its store, so one frame behind a congested node was called `slow_output`.
That silence now proves nothing while another store answers promptly by one network only, and such a frame is `missed`.

## Results

The show has six nodes in three racks, encryption, a delay of 100 ms and `timely_ms = 75`. A network dies, loses one direction, and flaps. Real processes shared three cores of a busy virtual machine.

| Where | Result |
| --- | --- |
| The simulator | 24 of 24 seeds held before the lane existed, and 6 of 6 with it. The worst freeze was 0.8 ms. |
| Bridges between namespaces, by `scripts/measure-two-networks` | Two runs withheld none of 93,142 and 92,490 frames, with freezes of 7.3 and 8.3 ms. |
| `drill --network sockets` | One run withheld none of 92,696 frames, with a freeze of 9.2 ms. |
| `drill`, whose own packet switch shared those cores | All four runs failed. They withheld 92, 33, 1,405 and 900 frames. |

The first two failures were not traced. The last two began as the show's replay caught up on 8 s, and in a repeat the cores had almost no idle time then.
Such a burst also withheld frames in one of three shows with a single network, and none in one show whose replay had a link of 200 Mbps. So we suspect the shared cores, but have not run it on an idle machine.

## Finding a host with one network

Links cannot show that for a recorder, which has one to each node. So each process that reports sends a pair of probes to one member after another, 2.5 times a second, and reports a network that misses four in a row which the other answers.
A host that reaches both subnets through a router answers on both. It therefore also asks its kernel which card each route leaves by.
