# What a complete output waits for

## Encoders that stall

In 2,800 drawn shows, six recorders called saved frames `late` after an encoder had stalled for 4 to 10 s. There were two causes.

- A run that was open and had no frame yet went by its source's watermark, which trails by 3.2 s. Such a run now holds the output from 10 s before it opened, since a stalled encoder may bring older frames to a new agent.
  An agent's watermark also waits for a take whose name has yet to be granted.
- When a successor closed a crashed agent's run, the output jumped to 4.5 s before the present, before the encoder had reconnected. It now stays at that run's end for 4.5 s. After an ordinary end it did so anyway.

The first version of the second cure went by how far each run let the output go. With one node unheard, the dead run's unknown end counted as passed, and 56% of one show's frames were late.

## Frames behind a hole

An output that keeps unaligned frames passes a hole, and still owes its frames. Those behind the hole had to wait, so a close only named them. With a hold and a fixed ring it was worse: they pressed the ring, which refused the backlog that would have filled the hole, and 1,810 of 5,247 were lost.

| Option | Verdict |
| --- | --- |
| Fetch them into memory, as the barrier did | A camera of 8 Mbps takes 600 MB in ten minutes, and a crash loses them. |
| Part the run at the first bundle behind the hole | Chosen. The cursor has a place for each part. The later frames join their groups, and the hole's come as `late` whenever they do. |

## When it must hurry

It used to go on whenever its place neared the rings' edge. It now does so only if a node says that its hold is running out, and it has frames there that it has yet to fetch.

A recorder that waited for two of seven nodes lost frames of healthy cameras. A floor that was worked out from the hold's time left did not help, and made one short ring hurry everybody, so it was removed. The real causes were three.
The edge counted on longer rings that were out of reach. A dead run's unknown end held the output at its last frame, however high the floor. And each dip of the floor began a wait of 2 s again.

## Runs that it has forgotten

A cursor remembers 32 finished runs of a camera, and otherwise goes by their end times. Nothing dates the end of a run that died with its agent, so after 33 quick crashes such a run was named twice. It now goes by where the lost part began.

## Runs of another era

The reader lists by time, so a run that another era had dated before the subscription's start was never listed, and its frames were neither given nor named. That happened after a restore from a backup, and to a machine that had missed a restart of all nodes.
The output now reads each run's eras in the manifests, and asks again from earlier. The first version did so only for runs that were not listed at all, and missed one that was listed from too late.

## Silences that nobody can read

A dead machine, an agent that stopped while every node was down, and a machine that is off for the night each have a twin that is only cut off. `SilenceTwins` runs both of each pair, and shows that a reader's listings are equal.
They are now assumptions. The output names the machine, and a replay with a raised patience waits. The check from outside asked for 300 s of patience and killed its recorders after about 120, so it now waits for as long as it asks.

## A fetch at a dead node

A fetch could not move to a holder that had been slow in the last 2 s, even if its own holder was dead. It now may, if its own has gone quiet and the other has not. Moving at once on quiet alone froze a recorder on a congested link for 3.6 s, so the comparison of queues stays.

## A draining node that left too soon

A node could leave the members on a count of copies from before its hand-over had ended, while agents still saved frames on it. In one scenario it was then paused, and the other copy was damaged, so a recorder called saved frames `lost`. It now waits for a later count.
