# What a ring keeps for a recording

## The problem

A ring reused its oldest segment whether or not anyone had its frames. A recorder that was stopped, slow or short of link for longer than the history (2 minutes by default) lost saved frames,
on disks that had terabytes free. Each cure had been a way to steer by the ring's edge: readers near it went first, repair paused for them, and agents sent a backlog out of order.

A second fault had the same root. An agent's backlog counted as new, so that a recorder could still get it. One that was larger than the ring therefore overwrote every younger frame.
In `Holds.ABacklogOlderThanTheHistoryOverwritesItselfAndNotYoungerFrames`, a backlog of three times the ring left none of them.

## What was chosen

A recording states a **hold**: its cameras, its span of time, and the ranges that are safe on its own disk. It is a record in the nodes' catalog, so it outlasts restarts and wiped nodes, and an old copy only makes a node keep more.

- The ring grows once the first segment that a hold lacks is within its oldest quarter. That look goes by each range's first entry, so it costs cameras times holds, twice a second.
- Before it reuses a segment, the ring asks about exactly that segment, and waits for growth if it must. So the estimate may be wrong without costing a frame.
- When the disk is full, repair stops, and so does a backlog that is older than the history. Only new frames overwrite what a hold lacks, oldest first.
- Such a backlog has a lane and segments of its own, up to an eighth of the ring. After that the ring grows for it, or it overwrites its own segments once no hold lacks them.
  While it cannot, each Receipt gives the time up to which frames should stay in their spools.

## Options

These were weighed by reading, and not built.

| Option | Why not |
| --- | --- |
| Pin the lacked segments, and reuse younger ones around them | The ring would grow less for a hold that has ended. But repair, readers and status all take `horizon` to mean that nothing older is left and all that is younger is. Segments mix cameras, so an open hold pins them all anyway. |
| Refuse new frames when the disk is full | It loses about as much, once the spools fill. One forgotten hold would also stop every healthy recorder and replay. |
| Refuse the old backlog frame by frame | An agent rests a store that refuses anything, so its live frames would be saved elsewhere, or late. |
| Let the old backlog push out nothing at all | A ring of fixed size could then never save it, and `finish` would never end. An eighth is the part that stores already report as at risk. |
| Let repair go on when the recorder is absent | It would trade frames that exist nowhere else for second copies. The alarm tells the operator, who can close the hold. |

## What it costs

- A ring never shrinks. A hold that nobody closes takes the disk, less the 4 GB that a ring always leaves.
- The ring is up to a third larger than what is lacked.
- The third lane can leave one more segment part empty. So the first 16 MiB of an old backlog go with the live frames.

## A known issue that was not a loss

After a long absence of one node, 3 of 30 simulated clusters kept less than three fifths of the history, where two rings were said to hold two thirds. That sum forgot that each ring has two open segments, which is a quarter of the test's rings.
Status already allowed for them. The test now asks for half, and all 30 pass.

## XFS

A node reserved its whole ring again at each start. XFS wants as much free space as such a range is long, even where the file has it, so a ring that took over half of its disk never opened again. Holds would have made that the usual case.
Now only the new part is reserved, and holes are filled in steps of 8 MiB. Spools are opened by the same code. No other file is preallocated.

## When every disk is lost

A recorder that is running tells new nodes of its hold again. One that was away did not, so frames that were saved after the loss were overwritten on disks with room. Gateways do not help, since a gateway usually shares its recorder's machine and fate.

| Option | Verdict |
| --- | --- |
| Call it beyond any design | It is not: the agents live on, and theirs are the frames at stake. |
| Nodes that meet an agent older than their disks keep everything until an operator says otherwise | Safe, but each wipe would fill the disks, in shows with no recording too. |
| **Agents carry each open hold's terms** | Chosen. A node tells its agents when terms change, and they repeat them on each new link. |

A node takes such a reminder as version 1, with no progress, so any word of the recorder or of another node replaces it. A key that covers only some cameras is told `*` in place of the cameras' names.
If every agent restarts as well, nothing that runs has heard of the recording. `finish --show` still insists on it.

A wiped node also called itself ready before it had the catalog, and could have overwritten held frames meanwhile. It now waits for the other members' answers.

## A node that stands in

Repair stopped at the horizon of the node that was to take the copies. If that node had none of a recording's cameras, its ring had not grown, and 11,671 of 18,029 held frames stayed on one disk.
Repair now also sends what a hold lacks, and the receiver grows for it. A ring that cannot grow says so, since it would decline those copies for ever, and no node would become ready.

## Refusing

`when_full = "refuse"` has a full ring decline new frames, which wait in their spools. It is not the default, for the reasons above.
Building it showed that `finish --without` closed a hold only once the show was over. Full disks would then have kept every backlog unsaved, and so kept `finish` from ever closing it. A hold that is filling a disk is now closed at once.
