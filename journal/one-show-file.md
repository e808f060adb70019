# One show file

**Problem.** A show of 240 cameras took 345 processes with hand-picked ports, of which 63 had units. Changing a camera's offset meant restarting its
`ingest`, which cost 21 to 51 frames. Status could miss only what had once run.

**Processes, not threads.** `Ingest` can run many to a process, but then a stream that crashes libav takes its neighbours with it. So the agent and the gateway
start today's commands as children, from a thread of their own, with `posix_spawn`, since a `fork` would copy the page tables of an agent's backlog.

**Who knows the keys.** These were weighed on paper.

| Option | Against it |
| --- | --- |
| A schema beside the commands' options | Every option, range and rule twice, and two commands were still being written. |
| Pass the keys on unchecked | A mistake would show only once the old process had been stopped. |
| Blocks in `framealign.toml` | A slip during a show would keep a node from restarting, and passwords would go to every machine. |
| **A block's keys are its command's options, and that command's parser checks them** | The agent does not link those commands, so it asks `framealign-media show --plan`. |

The check uses no name server and no other file. Otherwise one camera that is switched off would make the whole file bad at a reboot. For the same reason the last good plan is
kept on disk: a refused file that was left in place would otherwise take a machine off air at its next crash.

Options reach a child over a socket on its standard input. That one channel keeps passwords out of `ps`, carries a reload, and closes when the parent dies. Our commands also ask for
SIGKILL at that moment. An encoder's pipeline would outlive that, so a shell beside it waits for the socket to close, and kills the group.

**Ports.** Numbering cameras through a block, or by a hash, moves ports when a camera is added, and an encoder would then feed another camera's name with nothing to show it. So the default is a named pipe,
and `{port}` counts on each machine, where appending a machine or a camera moves nothing.

**A trim glides.** A camera's instants never go back, so a step of 40 ms makes two frames `unsynced`, and a live output then waits for a keyframe. A new run has the same overlap.
The first glide moved a quarter of a period with each frame, which any frame's window allows. It lost 27 frames of a camera with B-frames. Frames two periods apart were then
exactly one and a half apart, which is the agent's test for "no frame can come between", so it closed bundles too soon. At a tenth, trims of +100, +80, +40 and -50 ms lost none.

**Newcomers in a recording.** Matching `player-*` against the file would lose a camera's start whenever its machine was reloaded before the recorder's, and would never see a library's camera. So `record`
asks the nodes twice a second, and stays 4.5 s behind their last answer, which is what it already allows a camera that it knows by name. Trailing has a price elsewhere: a camera that is dropped from the list must
be recorded until the files reach that moment, and a recording that moves to a new folder must overlap the old one, which takes 5 s to finish.

**What is expected.** Nodes could read the file, but they would then have to be reloaded for every trim, and a stale copy would raise false alarms. Each agent and gateway reports its own cameras or outputs,
and a roll of the machines with a digest of each one's part. A node keeps the roll of the file that was changed last. That names a machine that never started, and one whose reload was forgotten, and is silent about the
59 whose part did not change. The digest leaves out secrets, since viewers can read it.

## Restarts

Something that ends is started again after 0.1 s, and then ever more slowly, up to 5 s. A recording goes on where it was. If an agent or a gateway dies, all that it runs ends, and starts again with it.
Addresses reach no process list, and logs and status show only their host and port.
