# Rings and backlogs that grow

## Problem

A machine that is cut off for 60 s must lose nothing at a recorder, with no setting. The recorder waits for that machine, so
the rings must hold every other camera meanwhile: 240 MB/s a node for 240 cameras with one node down. The default ring of 4 GB
held 17 s of that. An agent's 1 GB held a minute of 140 Mbps. No test noticed, because scenarios sized both for their show.

## Options

These were compared on paper. Only the last was built.

| Ring | Why not |
| --- | --- |
| A fixed 32 GB | Three nodes on a laptop take 96 GB for four cameras. At 0.5 Mbps a camera it holds 32 million frames, whose index is 1 GB of memory. A heavier show still needs a setting. |
| A share of the free disk | The same index, without bound. Nodes that share a disk get less the later they start. |
| Sized from the measured rate | Repair and backlogs multiply the rate for a while, and a ring never shrinks. A node that holds none of a few heavy cameras measures nothing until another fails. |
| **Grow when young frames are about to go** | Needs no estimate, and the index is bounded by time: 55 MB at most for 240 cameras. The space is not reserved before the show. |

The ring asks for 512 MB more whenever its oldest quarter has a frame under 90 s old, which makes 2 minutes in all. It must look
further ahead than the eighth that stores report as at risk, since recorders give up on a camera as soon as that passes it.
`check` cannot wait for growth, so a node reports how far it could grow: the free space less 4 GB, divided among the seats on its
machine. Other programs can take that space later, and the status page then says so. `ring_gb` still reserves at once.

For the backlog, half of the machine's memory alone would let a 32 Mbps agent take 8 GB of a player's PC in a long cut, for frames
that no recorder waits for. So it passes 1 GB only for frames under 2 minutes old. Spilling to disk would also survive the agent's
death, but puts a second ring on every capture machine; 2 minutes of 400 Mbps is 6 GB of memory.

Scenarios now use these rules too, so drills and the explorer exercise the defaults.

## Result

Under `drill scenarios/failures/machine-cut-off.toml`, the rings grew from 4 to 15.3 GB during the show, and recorders got all
1,008,000 frames. The cut-off agent peaked at 271 MB.

## Repair shortened a ring that could not grow

A ring was overwritten in the order of its writes. A survivor of three writes a lost node's history after its own, so its history
dipped to two thirds of what `check` reported. A node that returns empty was worse off: repair fills it newest first, so it overwrote the
newest first, and the cluster's horizon jumped to the moment of its return. Either way, a recorder gave up on a cut-off machine.

Seeds 1 to 12 of two scenarios in `tests/scenarios`, whose rings hold 84 s with a node down:

| Runs in which a recorder lost frames | `node-dies-while-a-machine-is-cut-off` | `node-returns-empty-while-a-machine-is-cut-off` |
| --- | --- | --- |
| In the order of writes | 9 | 12 |
| The same, with half as much ring again | 0 | 7 |
| **Copies in segments of their own, and the oldest frames go first** | 0 | 0 |

We first took the second way for scenarios, and meant to have `check` ask for that room. It would have cost every node half as much disk
again, and the second scenario showed that it does not cover a replaced node.

Overwriting the oldest frames is not enough alone, since a commit mixed copies with live frames, which made every segment new. So copies
are written apart, at the price of a second sync in each 20 ms while repair runs. Agents' commits go first. The format is the same: a
segment's age is the `newest` that its batches already had.

## What went wrong

The first version reserved the whole file again at each step. Where a file system has no `fallocate`, the C library rewrites a
byte of every block, which could have undone writes under way. A review caught it; now only the new part is reserved.
