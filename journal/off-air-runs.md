# Saving needs no name

## Problem

A frame had no identity until the cluster granted its camera's name. Four bugs came from that.

- An agent that was refused threw its frames away. So did one that had waited in a cut while a spare took the name.
- A frame that waited was spooled under a temporary number, and numbered again at the grant. If the disk refused the note of that and the agent crashed, the next agent numbered it a third time, and it was recorded twice.
  The stores kept a table of renumberings to prevent this, and it failed when a third node answered first.
- Stores refuse frames from the future, so a spool that was ahead of a restarted cluster forced a new era on every camera, and cost its own machine's first second.
- A frame's time of day came only from the view. If no disk remembered its era, it was dated by another.

## What was chosen

A frame is numbered once, before it is spooled. Whoever saves it saves the same entry, so the table of renumberings is gone from agents, stores, messages and the node's facts.
A run that cannot be on the air is saved in a log of its own, which is placed by the camera's name. A camera goes back on the air at a keyframe, in a run that `follows` the off-air one.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| Frames that wait over a second for the name | Always off air, with a random id | Not built. It would split the first run of every cold start and every restart in a cut, and keep its first pictures from live outputs. |
| | The agent *reserves* a tenure, from the best time that it has, and keeps it at the grant if nobody has had the name meanwhile | Kept. The usual case is one run, on the air, as before. |
| The reserved tenure on a machine with a wrong time of day | From that time alone | It is below the camera's last run, so the frames go off air for no good reason. The file beside the spool now has the last tenure, as a floor. |
| Frames that waited while another agent took the name | In the camera's own log, under their earlier tenure | Built first, since the old recorder could read that. Where they overlapped the spare's, they shadowed its frames in a replay, and it needed a third kind of run and the stores' answer before anything could be saved. Removed. |
| | Off air | Kept. A crashed agent's waiting frames now need no name at all. |
| Off-air logs | One for each run | An encoder that restarts each second would use up a store's 65,536 names in 18 hours. |
| | One for each tenure | Kept. Times rise with position in it, as a store's index needs. |
| A spool that is ahead of the cluster | Stores take any era off air | Not built. The ring's horizon, its growth and the next era all go by the frames' times, and one wild stamp would drag them along. |
| | The agent moves those frames back to before its own start, all by one amount, as `unsynced` | Kept. The spool has each frame's time of day, and the manifest gives it. |
| The end of a crashed agent's waiting run | An `end` entry, as before | The agent may have gone on with that run, on a disk that took no note of it, so that index may be a frame. The manifest says `cut_short`. |

## What the first version got wrong

- A run was announced at the next tick, 50 ms after its newest frames had left. An agent that crashed in between left an unlisted run with a hole at its start, and a reader called the hole `lost`. It is now announced at once.
- The agent no longer hears the stores' last time for the camera, so the rule that disbelieves a pause when the time of day has been set was removed. Two tests then lost 95% of their frames to a date before the recording.
  The rule is back, and goes by the spool's other frames. With none there, a clock that is set forward by under 2 minutes in a crash dates the frames that much too early.
- Where one agent timed a run's start and the next guessed the rest, times fall along the run. The complete output then made groups 1 ns apart for ever.
- Each off-air log used up one of a store's 65,536 names until it restarted. A limit of their own was rejected, since a refusal closes the link that the agent's live cameras share. They now have none, and a log gives up its place once it is overwritten.
  Ids are also slots on links and keys in listings, so a reused one could have put a frame in the wrong log. Whatever holds an id pins it. Two stores would pin each other's for ever, so each releases its slot when its own copy is gone.
- The file beside the spool kept the last id of any camera, and no off-air one. In one of 900 drawn shows, an agent that restarted in a blackout numbered a run below its predecessor's. It now keeps the highest, unless that is over 10 minutes ahead of the next.

## What it costs

A spare that runs beside the camera's owner is now saved and recorded all the time, so it takes as much room as the owner.
Frames that are moved back lose their alignment, which the forced era had kept. An agent that has never had an answer from any clock still keeps its frames in the spool, since a store needs a time for each.
