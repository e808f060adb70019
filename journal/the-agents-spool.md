# Frames that wait go to the agent's disk

## Problem

A machine was cut off for 15 s, and its agent was killed. Every waiting frame was gone, and none can be captured again. The
backlog was also limited by memory, and more tightly than we knew: acknowledged frames were freed only from the front of the
queue, so behind an old backlog each new frame stayed in memory too.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Write every frame before sending it | A calm show would write its whole rate to a capture machine's disk, for frames that have two copies 50 ms later. |
| Reuse the store's ring | It overwrites by age, where a spool must keep exactly what is unacknowledged. It would also make the agent depend on the node. |
| A file for each camera or GOP | Protocol logic has no files. The simulator's drive tears writes, and a spool on the same `Disk` gets that test for nothing. |
| Segments on a `Disk`, for entries that have waited 1 s | Kept. |

One second is longer than a node's failure or a 500 ms outage delays an acknowledgement. A test kills each node in turn and
finds the file unwritten. A kill costs about the last 1.05 s.

## Details that mattered

- **The spool does not record acknowledgements.** A segment is marked free when its last entry is saved. After a crash the next
  agent may send up to a segment again, and stores answer a duplicate from their index.
- **Saving a spool must not take the name.** Asking for it in the usual way begins a new tenure, which would displace a spare
  that was silent for 2 s. The agent claims with the spooled run instead, which also tells recorders that the run exists.
- **Payloads are checked when read back,** not at the start, so a long spool does not keep cameras off the air.
- **Each batch names its cluster,** as the first store's Welcome gave it. Another cluster's frames stay where they are. A file that is no
  spool, or is from a later release, is not written at all. The agent runs from memory and says so, since refusing to start would cost the show.
- **Memory and spool are one limit.** Dropping the oldest GOP, which is on disk, frees no memory. A loop that watched memory alone
  would have emptied the whole spool. That holds only while the spool is full. When it is slow or failing, the oldest GOP in memory goes instead.
- **A cluster of one node acknowledges nothing,** so a demonstration would have filled the disk. What that node has saved is not spooled.

## Checking it

The encoder never hears that a spooled frame was saved, since its link died with the agent. So the checker counts as saved any frame
that an agent had held for 3 s when it died, if an agent comes back. In `cut-off-agents-are-killed.toml` the recorder is owed 14,110
frames, against 10,901 before. The explorer adds a kill or a power loss to half of the cuts and throttles that it draws for machines.

## Frames with no number

An agent that starts while cut off has no name and no cluster time, so its frames waited in memory, and a second crash in one cut lost them all.

| Option | Why not |
| --- | --- |
| Make up a tenure from the time of day | It could outrank a spare that is on air, and take the name from it. |
| Number and date them at once, as unsynced | At every ordinary start, frames that the clock can vouch for a moment later would lose their place in groups. |
| Spool them as **drafts**, and number them as before | Kept. Only drafts that outlive their take are saved as `unsynced`, by an agent that has asked for the name in the usual way. |

- A draft is dated by the machine's time of day, since its own clock may have restarted. Guesses err 3.5 s early, so they never shut out later frames.
- A cold start writes a little, as new stores listen for 2 s.
- No node has said which cluster this is, so a batch names the nodes that the agent was told to call.
- A new agent also threw its frames away while stores still took its dead predecessor for alive. Stores now say when the rival has the asker's own name, and it then waits.

### Numbering a draft once

At first a draft just stayed until its numbered entry was on some disk. A crash meanwhile had the next agent number it again, so a recorder got the picture twice, under two runs.

| Option | Why not |
| --- | --- |
| Free the draft before sending it | The same crash then loses it. |
| Note only the run, and let the next agent reuse its numbers | It would have to guess other times for the same names, and stores would disagree. |
| Write the numbers anywhere in the spool | They must outlive the drafts, so segments would pin each other, and a full spool could not take them. |
| **Append each draft's final header to the draft's own segment, and send it only then** | Kept. Both go in one write of the free mark, and no payload is copied. |

Frames that can still be live do not wait. If the disk refuses the numbers, the frames are sent all the same, and the numbers are tried again. [The stores' word](bugs/a-crash-on-a-bad-disk-saved-pictures-twice.md) covers a crash before that works.
A crash between two segments' numbers leaves a run that starts inside a GOP.

## Left

The file does not shrink while the agent runs.
