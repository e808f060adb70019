# Upgrading on air

**Problem.** Protocol 2 lets two releases agree on a version for each link, but nothing said when the old release had gone for good. Restarting an agent also lost frames, since the library left out whatever was captured while no agent answered.

## One last command

The charter, which every node keeps on disk, has the protocol in use. A node offers no more than that in its Welcome. `framealign upgrade --commit` has the conductor raise it. (Links no longer wait for that: see [protocol 3](protocol-3.md).)

| Option | Why not |
| --- | --- |
| Each link uses the newest version that both ends speak | Two upgraded nodes would at once pass on, and store, what the third cannot read. There would be no going back. |
| Raise it as soon as every node speaks it | The last node's restart would end the trial, just when an engineer wants to watch the new release. |
| Refuse old agents after the commit | One that was switched off may have a spool. Nodes go on speaking every version in their range. |
| Let an old node run on after the commit, and only call it not ready | It did so at first. But it would still vote and take copies, so it now exits. |

CI has no later release to try, so it makes one. The release's name and newest version are link-time values, and two source files get a one-line change: in protocol 3, a node follows its Welcome with a message that closes an old peer's link. That costs three small compilations, where a second build would take 40 CPU-minutes.
My first version sent that message on control links too, and the upgraded node never became ready: the status page has a client of its own, which I had not taught the message.

## An agent's restart

| Option | Why not |
| --- | --- |
| Keep every frame until it is answered, and send the rest again | After a crash nobody knows which of them the agent took, so some would be saved twice. A run could also begin among B-frames. |
| Run both agents for a moment | They would share a spool, a socket and each camera's name. |
| **The agent asks, and the encoder cuts at a keyframe** | Chosen. No frame is in doubt, and the next run begins as any other does. A stop takes up to a GOP longer. |

At first the agent waited up to 10 s for the keyframe. A test with a GOP of 15 s then lost 74 pictures, and every other camera of the machine was off air for that whole wait.
After 2 s the encoder now cuts before any frame that is shown later than all so far, and the next run goes on from the last, as after a still.
A cut at a keyframe goes on from the last run too, since an open GOP otherwise lost two pictures at each restart.

Cameras with a declared delay were at first left out, since the next agent would have timed their frames by a late arrival. A frame that has waited now says since when.

## The show file's cameras

Their inputs and encoders are the agent's children, and stopped with it. They lost a few seconds at each upgrade.

| Option | Why not |
| --- | --- |
| The next agent starts new inputs, once the old ones have handed over | An SRT or RTMP encoder loses its connection, and a capture card cannot be opened twice. |
| Children outlive a stopped agent by 30 s, and the next one adopts them over a socket | An agent cannot tell a stop from a restart, so each stop would leave ports and cards busy. The next agent could not learn why a child had ended. |
| A unit of their own | One more service to install, on every capture machine. |
| **The agent executes the new program in its own process** | Chosen. Children stay children, and their pipes are inherited. If the new program fails to start, they end, as they do at any death of the agent. |

It needs a signal of its own, and the inputs stay on the old release, which the encoder's protocol allows.
Inputs used to die by the kernel's signal of a parent's death. That comes when the parent *thread* ends, as all but one do in an exec, so they now watch their socket instead.
