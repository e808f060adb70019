# A pair of routers

## The problem
The nodes outlast a rack, but one router stood between them and every switcher that takes SRT. Killing it dropped its readers, and it came back with every channel live.
A second router with the same options already sent the same live frames with the same stamps. It knew nothing of routes or replays.

## Options
Only the last was built. The others were ruled out on paper.

| Option | Why not |
| --- | --- |
| The desk sends each order to both | Each obeys when its own first picture is ready, so they are frames apart. One that restarts has missed the orders. |
| A leader, which tells the other its position each second | Choosing it is a consensus. And if the leader stalls, the follower must repeat pictures to agree with it. |
| A link between the two | Another port and key, and nothing outlasts the restart of both. |
| Orders as a log in the catalog | A router that joins must play the log through, with every picture that it needed. |
| **One record that says what every later slot shows** | Chosen |

## The design
An order becomes a `Stance`: from this slot on, this camera, from this position, at this speed. The picture of any later slot follows by arithmetic. So joining late, falling behind and following on time are one path, and no router is ever told to wait for the other.
The record's version is the order's time, and the highest wins. Nodes did not change, since they keep any kind of record that a node's key sends.

- **The first slot** is 100 ms ahead, plus as long as the first router took to get its picture ready. That is a fact about the same nodes and the same GOP, where a constant would be too long for a pause and too short for a cue.
- **The end of an item** is a new stance with the next version. Both routers work out its slot from the stance and the last picture, whenever they notice, so either may write it. A router that joins then needs only the present item.
- **An order is answered** once a node has echoed its record, which is the moment at which the node tells the other router. Waiting for a disk would add up to 200 ms, and both routers repeat their records to a node that returns.
- **A route** names the earliest keyframe. The rules for a destination with readers always apply, or a router with none would cut where the other refuses.
- **The desk** asks a router whether it works before each order, and gives the last good one 200 ms. It never repeats an order, since a step would be taken twice.

## What it costs
A lone router makes a replay longer when it is slow, and leaves nothing out. One of a pair leaves pictures out, so both ways of moving the playhead stay, and `--pair` chooses.
Each order takes 100 ms more. A bundle of live B-frames cannot be cut, so the first picture is held for up to three slots before its time.

## Measured
With real processes on three cores of a shared machine, numbered pictures and stock ffmpeg as the readers (`tests/page/test_router_pair.py`). The router that took the cue was lost in a replay at half speed.

| Loss | Pictures missed or repeated at the other | The next order, an angle |
| --- | --- | --- |
| SIGKILL | 0 in each of 4 runs | 0.16 to 0.18 s |
| SIGSTOP, which closes nothing | 0 in each | 0.56 to 0.58 s |

In each run the restarted router had the survivor's exposure at every stamp, from its reader's first picture.

## Not done
Drills and the simulator have no router, so the pair is not drawn by the explorer. `PairOfChannels` runs two decks in virtual time, with a stand-in for the nodes. Status lists each router, but does not know that they are a pair, and `check` does not compare their options.
