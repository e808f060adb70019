# The fixes of each release

These are the full lists of what earlier releases fixed, and of what those fixes cost at the time. Later releases removed some of the costs.
[The changelog](../CHANGELOG.md) has the steps to upgrade, and [bugs](bugs) has each cause.

## e21027e4

### Fixed

Some fixes leave rarer cases open, which the known issues describe.

Saving and copies

- Frames that a recording lacks are copied to any node with room, however old they are. `drain` and `/readyz` wait for that, and `drain` fails and names the recording if there is no room.
- Nodes keep frames that turn up after their recording has ended, a spare's overlapping frames, and the backlog of a machine that was given up and returns. That machine is recorded again.
- A frame that has waited 1 s for its acknowledgement survives its agent's crash. Damage to a spool costs only the batch that it touches, and is reported.
- A failed read of `.sources` is repeated, and `--without` works after damage to it.
- An agent that starts from a copy of a data folder no longer closes the original. A restored folder does not reopen a finished take.
- If the nodes lose their disks, a restarted agent tells them of its last 64 takes and the open holds, so losses are named and `finish` does not say safe.
- Seats with a stale, restored or blank disk no longer elect a second conductor.
- `drain` fails if its node restarts. Several drains at once no longer take the majority.
- An agent that has stalled hears that a spare took its camera, so that camera no longer stays dark when the spare stops.
- Once new frames overwrite what a forgotten output lacks, repair makes second copies of the last 2 minutes again.
- Frames that wait for an anchor, a beat or the clock survive their agent's crash.
- A seat whose files were overwritten from a backup must be admitted again before it votes.
- A drained seat asks the others before it leaves, so it stays if one has just died.
- An agent that restarts after a power loss stays on the air when a node pauses just then.
- The pictures after a still go on through an agent's restart, even if the camera has sound.
- An agent that starts from a copy of an earlier release's data folder does not end the takes of the original that is running.
- The nodes keep a take from an unknown machine for a complete output that is away, however many later takes came first, and `finish` waits for it.
- When a second rack returns, no frame is acknowledged with both copies in that rack.
- A nearly full ring takes second copies of new frames until it has under 2 minutes left.
- A drained node's seat passes to a spare as the drain begins, so a conductor that fails then is replaced.
- An agent that wakes from a pause no longer saves in one rack while two work.
- Running agents remind wiped seats of the added nodes, so the seats are not ready while one of those is away.

`finish`, status and alerts

- `finish` no longer says safe over a run of an earlier era, frames that are only in `.ledger`, a crashed output that 1,024 others have followed, or a catalog that is full or unsaved. Status warns of an unsaved one.
- It waits for a machine that only a ring, a hold or status remembers, or that ran only before this show. With `--show`, each camera and library output must have run.
- It passes an agent that runs with no spool, and no longer waits for ever for a spare's old take.
- A hold's countdown reaches zero, and its alarm stays while full disks refuse frames.
- `NodeDown` fires for a node that is cut off. `OutputLosingFrames` fires at Prometheus's default interval.
- A child that is killed for memory no longer stops the agent's or the gateway's unit. The gateway's unit waits for network mounts.
- The status has one event for an outage of all nodes, with what it cost each output.
- A router's cut and a pause of the multiview are no longer listed as outages of cameras.
- The status no longer calls sound without a picture missing, or an encoder's restart a stall, or blames a node for an encoder's pause.
- The alert NotRunning fires for a machine that is shut down in mid-show, or that refused its first show file.
- The status names a lost rack, and lists an output's pause or a dead node once. A recording's event keeps its worst words.
- `finish` awaits a machine or a camera of the show that ran only on an earlier day.
- `finish` still waits for a cut-off machine after every camera is turned off to end the show.
- `finish` counts only a recording's own part of a take that it never read.
- `finish --without NAME` no longer gives up the latest of several recordings with that name. It prints the id that does.
- Turning off the cameras of a machine that is cut off no longer hides it from `finish`.
- `finish` does not await a recording that never began, once narrower patterns have taken on the show's cameras.

Recordings and clips

- A failed read no longer costs a recording frames or rows, and a file that lost its end is made good. `record` waits for a disk that is unmounted while it runs, and goes on in a new file at the disk's largest size.
- A show's recording begins where yesterday's files stop, and leaves no hold after a new `to` or name. It keeps its start through an outage, a move or a clock that is set back, and leaves out the break when it is turned on again.
- Cameras that are added to a recording are held at once, and one that is put back keeps what it was owed. Copies of a recording's folder get a hold each.
- A recording takes frames whose guessed times lie just before its start, and a stalled encoder's frames after its agent restarts.
- A take that was overwritten and forgotten while the recorder was away gets a row of run 0, and fails `finish`. One that expired before the recording began no longer counts as its loss.
- A spare that overlaps briefly gets its own file, and a `hole` is only what none of a camera's files has. A calm recording of open GOPs has no row.
- Clips and `serve --start` have the right footage around a restart of all nodes, also from a machine that missed it.
- A clip that starts in a still begins with that picture, and stays in step. A clip of sound alone has its timecode.
- Timecodes at 29.97 and 59.94 fps agree on every date, and uneven stamps seldom share one. A new time zone, or a time of day that moves at a restart, begins a new file.
- Sound stays in step in editors that count samples: silence fills a late start and a slow clock.
- Files state their length, pixel shape and colour, and keep tracks of sound in order. Several tracks of sound alone share one file.
- A recording of many names or patterns no longer stalls the nodes, and finished takes no longer weigh so heavily on a recorder.
- `record` and `clip` warn if their key does not cover a named camera's sound.
- Recorders that start from copies of one cursor or folder get a hold each, also when they start together or the original is paused.
- A show's recordings lose nothing when they are split, merged, moved, replaced or emptied, or lose a camera before they could write, and they leave no hold behind.
- Sound that a recorder's key does not cover fails `record` and `finish`.
- `record` refuses to begin under a mount point of `/etc/fstab` that has no disk.
- The nodes keep, and `finish` names, a backlog that comes after its recording was turned off and on again.
- A complete output of 16,384 cameras with the longest names has a hold.
- A recording that could not begin is still owed its show when it is turned off, or was asked for while all nodes were down.
- A show's recording that starts from a copy of a folder leaves the original's hold alone.
- A recording that rewinds across power losses of nodes and machines has the frames of every era.
- Running `record` by hand in a show's folder no longer ends its hold, and a recording that is turned on during an outage keeps that start through a restart.
- When a recording that never began is given a folder that began later, the nodes keep the time between, and `finish` names it.
- A clip of sound alone counts its timecode at its camera's rate, as does a timecode in its `--start` or `--end`.
- A file keeps its time of day when the nodes forget theirs.
- A recording that is renamed, or turned off and on again, is not rewound a second time.
- Sound that comes after its pictures have gone on into another file gets a file of its own, and does not go to `unwritten`.
- A running recording that moves to another machine leaves no hole if the old machine is reloaded first.
- A clip or a replay that starts in a still has that picture, also if the still ends with a keyframe. So has a clip that lies wholly within one.
- Holes in sound are filled with silence for every length of Opus and every layout of AAC.
- A camera or sound that a stopped recording's successor does not take is still recorded for the gateway's downtime.
- A new `to` while a machine is silent no longer repeats every camera since it went silent.
- A recording no longer ends early if it and every agent restart while the nodes are down.
- A recording that is renamed while a machine is silent does not leave its old name missing in status and `finish`.
- A recording that is replaced while its disk is unmounted ends at that reload.
- A recording of 19e255a8 that is renamed and emptied at the upgrade gets the gateway's downtime.

Outputs, libraries and the gateway

- A complete output gives frames up only after their cause has held it up for a whole patience. A node that has long been down, a short cut, or a backlog of many takes no longer costs it frames.
- Frames are not called `lost` or `expired` while a silent machine, a silent node or a newly added node may have them. A replay names frames that went with lost disks.
- A take that turns up after 32 later ones is named, and a delivered take is not called `expired`. Takes that expired unlisted give an `expired` gap of run 0.
- Nodes keep what an output with a cursor handed over in its last 20 s, however fast it ran. They also hold for one that dies just after its first cursor, and for a gateway's client that stalls before its first group.
- A camera with `*` or `?` in its name is held. Holds of up to 4 MiB reach the nodes, on thin links too, and `problem()` says when one is refused or too large. Ended holds no longer come back after many replays.
- `assumed` frames are in `to_decode` without `decode_order`, and grow too old at a gateway like any others. A complete output gives B-frames their references at a drop or `last()` just after a resume.
- Complete outputs no longer pause for over 2 s when a node dies under queued fetches, when every path grows longer, or when a camera's time falls in doubt. A machine whose key allows none of their cameras does not hold them up.
- An output that only polls with `next(0)` connects.
- A complete output keeps moving after a node's failure, when live frames take nearly all of the other nodes' links.
- The small link of a live output of high priority no longer makes a similar output with room shed cameras.
- A link whose path suddenly grows longer and loses packets gets a new connection up to a second sooner.
- A live output whose path has grown longer and lossy no longer takes that for a full link of its own, so its pictures freeze less often.
- A replay waits for a machine that has been silent since all nodes restarted, and no longer calls its frames `late`.
- A rewind across more than 16 restarts of all nodes starts where it should.
- `cursor()` and `last()` in a Python signal's handler skip no group.
- A complete output no longer stands still while every node is catching up.
- A live output calls the rest of a cut-off machine's run `late`, and not `source_ended`, when a spare or a new agent takes over.
- When a node dies, live outputs no longer name the show's earlier takes in gaps.
- An output that reads both holders gets its cameras back after a shortage, though one node is dead.
- A node's death no longer gives live outputs gaps for earlier takes that were unsynced, or from before all nodes restarted.
- A complete output that resumes after all nodes have lost their disks gives a gap of run 0 for takes that nobody remembers.
- A live output's last group covers an encoder that has yet to open its camera.
- A live output on a starved or throttled link says `slow_output` where it mostly said `missed`.
- After a node fails, outputs no longer shed cameras that still fit the other nodes' links at 93% full.
- An output on a tight link no longer fetches a camera from two nodes at once after it changes node.
- An output with an automatic delay no longer keeps a core busy for a moment as it starts.
- After an upgrade from 272142c, a complete output waits for the spool of a machine that starts late.
- A complete output that drops a camera while its nodes are down no longer counts later frames as lost.
- B-frames get their references after a live output resumes late, and before another run begins.
- A complete output no longer stands still when the rings overwrite a crashed take while a node is down.
- A live output that was cut off through a jump of the time no longer calls timely frames `late`.
- A live output with `keep_unaligned` gets a distant machine's rough frames.

Times

- The time of day follows the median of the nodes' clocks, so one wrong clock of three is outvoted within seconds.
- Frames that are captured after a suspend are dated by the length of the sleep, so recordings get them. Those of an agent that never reached a node keep their time if the time of day is set before the next agent starts.
- A take that begins in a long cut is aligned once its machine is back. So are the frames of a machine that was cut off together with one node, and the few that a cut of two minutes left `unsynced`.
- After every disk is lost, a machine that was cut off meanwhile seldom shares groups with the new cluster's frames.
- An agent's backlog waits when it starves the machine's clock. A rough camera goes on air about a second after its agent starts, where it took 15 s.
- A frame that a steady camera drops while its PTS counts on no longer misaligns it. A library's camera with a declared delay stays out of groups once its encoder has become slower.
- With a declared delay, a camera is no longer misaligned by a queue on SRT's way back or at its handshake, a reconnection over a slower path, or sound that a relay stripped.
- A small step of the time of day no longer puts `ingest`'s frames outside their bounds. B-frames that an encoder holds through a still of over 5 s keep their times.
- Anchors that are old from the start no longer date frames out of a recording.
- The libraries and `watch` give the true time of frames from an era that the nodes have forgotten or overtaken.
- With `--fps`, a path that slows no longer passes for an NTSC camera.
- A slewing time of day no longer bends `ingest`'s capture times, and a new era does not begin with one node's wrong clock.
- A queue that moves from one direction of a path to the other no longer misaligns its frames.
- A camera with uneven stamps and no stated rate no longer keeps 30 fps in place of 29.97, or the reverse.
- Undeclared genlocked cameras of different rates no longer split or crowd others into five groups.
- A replay dates the frames of a machine that missed a loss of all disks and a restart rightly.
- Frames of a long cut are aligned through many changes of conductor, if one node has kept the time throughout.
- Pictures of an encoder with B-frames keep their times through a still.
- Late stamps just after a step of the time of day no longer pass as aligned, or leave a camera out of groups for good.

OBS, GStreamer and streams

- `framealignsink` reads keyframes, lost pictures, decode order and the frame rate from the stream, as `ingest` does. A repeated or missing stamp, an empty buffer, a bad AAC buffer, or caps with no rate no longer end its pipeline.
- A cut in OBS no longer begins with an old picture. Yadif no longer puts a camera a frame behind, and a change of a source's camera no longer moves its sound.
- After a gap, the plugins show no damaged or half-refreshed picture, and play no click of old sound.
- The plugins keep the levels of monochrome cameras. OBS scales anamorphic ones, and `framealignsrc` marks interlaced pictures.
- `framealignsrc`'s sound keeps one count of channels, works with `audiomixer`, and has every sample of a break. The source goes on after a flushing seek.
- An `assumed` camera that may be a frame off is marked as rough in OBS, GStreamer, `serve`, the router and the multiview.
- RTP sound comes back after the picture restarts, and is no longer refused for a drift that it does not have.
- `ingest` prints its slowest frame's delay, takes no I-frame late in a long GOP for a keyframe, and reads RTSP's Content-Location. `--fps` takes 59.94.
- The router and a live `serve` hang up on SRT readers when a picture changes its codec, so that they call again. A reader behind a narrow interface no longer damages the router's other readers.
- A flushing seek no longer freezes `framealignsrc` behind a queue, or a compositor that it feeds.
- A show file's router keeps its routes when its port changes.
- The multiview's replays have every exposure around a restart of all nodes, and do not freeze at an encoder's death.
- The multiview goes to a timecode before it has shown a picture, and pauses at once beside a dead camera.
- The plugins play AAC that lists its channels, such as 5.1(side), and sources of two rates no longer chop the sound.
- The router adds no silence to Opus frames that have grown longer.
- A replay does not wait for sound that `ingest` refuses, or log a spare's frames as missing.
- An unmarked I-frame late in a stream's first GOP no longer passes for a keyframe.
- After a flushing seek, a GStreamer mix no longer stands still if its other input is slow to seek.
- After a restart of all nodes, outputs no longer call a healthy camera `blind` for one group, and the multiview no longer says that it hears no node.
- The package has the README and the changelog.
- A route that is refused no longer cancels a show file's cut that waits for its camera.
- A flushing seek no longer hangs when one `framealignsrc` feeds two mixers.

Keys

- No key can fill a router's memory with one message, or use up the camera names of a router or a node.
- One key's holds, or a narrow key's manifests, take at most half of their room in the catalog.
- A key cannot erase an ended hold, replace or close a machine's manifest, or replace a show file, unless it covers their cameras. The newest show file still counts after its machine has stopped.
- When a multiview's replays run out, the key that has the most gives way.
- A guest's key can no longer close an idle machine's record, plant or end holds on others' cameras, or pass for a recording in `finish --show`.
- A guest's cameras of many odd rates no longer leave a show without its beats.

### What the fixes cost

| Fix | Cost |
| --- | --- |
| Copies of held frames | They can take an eighth of a ring that cannot grow. On full disks, a restarted node is not ready until the recorder runs or is given up. |
| Cursors | Each ring keeps up to 22 s more. The first `cursor()` and `last()` wait up to 1 s for the nodes, and `last()` up to 1 s for B-frames' references. |
| Holds | The catalog can reach 64 MiB, and a control link can buffer 5 MiB. If a gateway crashes while a complete client is stalled, that hold stays until it is given up. |
| Proof of a loss | While a node is away, a recording's overwritten frames stay `unavailable`. A replay from before the other nodes' history waits until that node has been silent for a patience. |
| Spools | One is written after 0.8 s without an acknowledgement, which can happen when an agent starts together with the nodes. A starting agent reads up to 32 MiB more for each segment that is not marked free. |
| The agent's note | It takes 512 KiB, and up to five small synced writes a second. After a reboot, the last agent is closed 3.5 s later. |
| Drains at once | All of them may fail. |
| Clocks | While a machine has lost its lock and reaches only one node, its frames are only in its spool, and outputs that play rough cameras do not get them. Behind another's queue, a backlog can pause for a fifth of the time. |
| Hidden drops | A late frame waits up to 750 ms for a quick frame or an anchor. An encoder with very slow keyframes can lose its first GOP or two at an output with a short delay. |
| Declared delays | An encoder that has become slower returns to groups only when it is quick again, or is restarted. With no sound, a path that jitters by about 13 to 35 ms is `assumed` for its first 30 s. An SRT `ingest` wakes every millisecond. |
| A recording's edges | An `unsynced` camera may have up to 10 s more in its file. A recording that ends just before an agent starts waits a few seconds longer. |
| Recorded sound | A fast clock begins a new file at 40 ms of surplus, which is every half hour at 20 ppm. |
| Timecodes | On about half of all dates, a 59.94 timecode is one frame from what the last release gave. |
| Polling | While a node is being dialed, `next(0)` can take up to 100 ms. |
| `framealignsrc` | It declares 160 ms of latency for sound, up from 50. A camera that is absent at its start is mixed to stereo, unless the caps ask otherwise. |
| `framealignsink` | It holds its first four frames, or two below 10 fps, and up to 1 s if the stated rate is wrong or missing. Bounds are 0.2 ms wider. |
| The plugins' pictures | OBS copies each picture at every tick, and two for a deinterlaced source. With intra refresh, a camera comes on one refresh later. |
| A change of codec | A reader of `serve` loses its other cameras too, until it has called again. |
| Camera names | A key for only some cameras has at most 32,768 at a node. |
| Unmarked keyframes | An H.264 encoder that marks only its very first keyframe, and repeats no SPS, has no second one for 360 frames, where it was 120. |
| Recorders on full links | A complete output that catches up its last minute makes up to sixteen times as many requests, each smaller. |
| Replays | A replay can stand still once for its patience, where it waited 4 s, if a machine was switched off with the nodes. |
| Repair on full disks | On full disks, such repair overwrites up to about a minute more of what an absent recording lacks. |
| A take's start | A take's first second may be written to the spool. |
| Namesakes | A hung complete output that is killed only after its successor has begun leaves its hold open, until `finish --without`. |
| A show's recordings | If a recording's heir had begun already, or its hold is from 19e255a8, the old folder gets the gateway's downtime, and is made again if it has gone. |
| Machines of an earlier day | After all agents were stopped and some capture again, `finish` needs `--without` for a machine of the show that stayed off. |
| Recordings that never began | Removing a recording that never began takes `finish --without`, if its cameras were running. |
| Uneven stamps | A camera with no stated rate may begin one more file in its first minute, when its rate is corrected. |
| Clips in stills | A clip fetches up to two more frames for each track, and that camera's sound up to the still's end. |
| Recordings of one name | Giving up two of them takes the name and an id. |
| A successor that takes part of a stopped recording | The gateway's downtime is in both folders. |
| Idle cameras | A live output's last group has a gap of run 0 for each. |
| Forgotten takes | After all nodes have lost their disks, `finish` needs `--accept-losses` for a complete output that resumed from an earlier cursor. |
| Repair on nearly full rings | On rings over 2 GiB, it may take up to half of the last quarter that a stopped recording had left. |
| Drains | One that is called off does not bring the node's seat back from a spare. |
| Copied data folders | The first agent after an upgrade closes a predecessor that crashed 4.7 s later. |
| Full links of nodes | Outputs can begin to shed some 300 ms later. |

## 19e255a8

### Fixed

- A recording that starts while a machine is cut off no longer begins with stray pictures and false `hole` rows.
- Agents and outputs report to nodes in two racks, so status still hears them when one rack fails. Two complete outputs that run from copies of one cursor get a hold each.
- A complete output names frames that went with wiped or restored disks, and the rest of a run that the cluster has forgotten. It no longer skips a spool's frames after a change of era.
- `record` keeps frames that no file can take in its folder `unwritten`, and `finish` fails for a codec that none takes. `ingest` saves the pictures between a lost packet and the next keyframe. A file that is moved within its disk gets the rest of its GOP.
- A node that stands in for another gets copies of all that a recording lacks. A recording by pattern does not wait for a silent machine whose key or show file rules the pattern out.
- A live output prefers a node whose path loses no packets, and no longer sheds cameras because one node's path does.
- A live output says `late` or `slow_output` only with a fact that shows it, and otherwise `missed`. Add `missed` to any alert of your own on lost frames.
- A machine with a thin uplink no longer sends its only copy to a node that the others cannot hear.
- Large keyframes, and delays of 125 ms or less, no longer wait for a process to read its input. A quiet LAN is no longer taken for a lossy one, and slowed down.
- A recording begins and ends at the right frame of a machine that missed a restart of all nodes, and `--rewind-s` counts across such restarts. Files and clips have the right time of day even if no node's disk remembers it.
- Nodes keep what an absent recorder lacks even after every one of them has lost its disk.
- Every picture keeps its own PTS after the router cuts from a camera with B-frames, or between rates.
- A reader of `serve` plays on through any number of changes of a sound's codec. Opus of three or four channels gets silence as other sound does.
- A frame's bound now covers stamps that stay late, a path that returns a little slower, and pictures that wait for sound on a jittery path. Past 3 ms it is `assumed`. So is a lone slide after a long still, which live streams used to lack.
- A camera with coarse or wandering stamps keeps its true rate.
- A camera that is `refused` because another agent has its name is now [saved off air](../docs/failover.md#capture-machines), so a spare that runs all the time takes room in the rings and in recordings. Its encoder gets FrameTaken and FramesSaved.
- Clips and replays have the pictures after a still in which the agent crashed. A file no longer joins them to pictures whose end was lost.
- A machine that stays cut off through a restart of all nodes no longer gets a time of day that is 10 s early.
- An agent that crashes on a failing disk no longer has pictures recorded twice, and a spool that is ahead of a restarted cluster no longer costs its machine's first second.
- A file's header is true of its parameter sets, a hole in its sound is filled with silence, and a clip is as long as its pictures. One camera's bad sound or unwritable file no longer ends a recording.
- A replay or clip of a time or camera that does not exist fails, and says what does. `record` and `clip` refuse a URL as their folder. A reader of `serve` plays on when sound changes to fewer channels.
- The multiview no longer sticks on "Catching up" after quick steps. It keeps the zoom through a reload, and a new camera does not bring back an older window's layout.
- A node with hours of history takes frames within 2 s of its start.
- `check` fails a recorder that is losing ground. Status tells of frames that expired before a recorder resumed, and of holes that come after a dismissal. `alerts.yml` has two new rules.
- Status quotes the delay that was given to `serve` or the router, and does not ask for sound to be declared genlocked.
- A node or an agent starts again on XFS that has less room than its ring or spool.
- A backlog that is older than the history takes at most an eighth of a ring that cannot grow, and no longer pushes out all the younger frames.
- No SRT peer gets in without the passphrase, or keeps the right reader of `serve` waiting.
- `ingest` keeps every picture of a fast camera with a long SRT latency, what ends a still just before an SRT encoder hangs up, and pictures whose slices come in RTMP messages of their own.
- `check` fails an output whose clock probes reach only one node. After a restore of every node, or a wipe of the only seat, no node is ready while a frame has one copy.
- Agents on a roomy LAN keep sending two copies, so a node's failure is hidden at much shorter delays.
- One far output no longer limits a node for the others, or floods its own line with padding. The readers of a hot camera get most of what its holders' links can carry.
- Two drains at once end, and so does one beside a node that cannot save.
- Status no longer calls cameras late past eight nodes, or lists a lost conductor that only a cut-off node saw. `check` judges each node's link by what that node sends.
- A gateway keeps its routers on air while it stops, and goes on serving through thousands of leaked clients or dropped names.
- `ingest --print-command` refuses an address beyond loopback without `--declared-delay-ms`, since that camera could never be aligned.
- Frames that an encoder or muxer holds through a long still keep their true times, and their sound survives a restart of the agent. A still over RTSP may last any time.
- Late stamps of a slow camera widen its frames' bounds, and an encoder that is starved from its start keeps its rate.
- The frames of a capture machine that is cut off for up to 10 minutes are aligned, where those after 75 s were `unsynced`. A wiped seat no longer makes a second conductor with a node that was replaced or retired.

## 272142c

### Fixed

Recordings and replays

- Recorders wait for a take that began in a cut when its camera moved, when they resumed from a cursor, when nodes were paused, split, restarted or wiped in turn, and when two machines share a name.
- A spare under the old machine's name no longer costs the old one's backlog. An agent that is back with nothing to send holds up nobody, under a new address too unless its machine rebooted.
- After Ctrl-C, `record` stops waiting for a dead machine in 10 s, and writes the other cameras. It goes on in a new folder if its own is moved away. A reload can drop a dead machine's camera.
- A waiting recorder gets more of a backlog that nearly fills the rings, or is larger. After a power loss of everything, a replay gives all that was saved.
- A recorder's last group names what it had not reached as `closed`. An output that resumes from a cursor names the frames of an era that began below it. Several other false reasons are gone.
- A replaced recording stands in for its successor through a restart, and is finished even if the show is now empty. A new `format` for a running one is refused, where it used to stop it.
- Takes and clips that begin in a still, or just after all nodes have restarted, have the right pictures. So do clips from such an outage, and recordings whose agent died in a still.
- The multiview says so when the history has overtaken a paused replay.
- A replay that starts inside a machine's cut, after all nodes have restarted, has that machine's frames. `record` by pattern fails if a machine that fell silent during it may have begun a camera.
- Frames that overflow while they wait for a camera's name are all named. A live output that was away for a whole run no longer calls it `lost`.

Saving, and what the tools say

- A restarted node is not ready while a wiped one waits for a member that is down or slow, and `drain` refuses that wiped node. A drained or replaced seat stays so through restarts.
- `finish` waits for a recording that is failing or has never run, for a gateway that was stopped, replaced or not reloaded, and for whatever fell silent between takes. It goes by what `record` has written, remembers the show file through restarts of the nodes, and works when nodes have no pages.
- `drain` refuses a seat that the majority needs. A command that was starting no longer outlives its killed agent or gateway.
- `check` fails if TCP is blocked between any two nodes, or a second node claims a seat's address.
- A take that began in a cut stays aligned if its agent is stopped before the link returns. Pictures that were spooled on a failing disk are seldom recorded twice.
- Revocations outlast a fresh install of every node.

Times and streams

- A machine that has not heard of a new era no longer gets a time of day that is 10 s early, and a rewind no longer reaches 10 s too far. Far fewer genlocked exposures split after a change of conductor.
- Frames of a brief era that no disk remembers keep their time of day. A small step in a slow camera's phase no longer gives wrong times.
- `ingest` keeps sound that a muxer held through a still, a picture whose end waited in its sender, a still beside other programs, and the end of a take over SRT.
- After an outage of bare UDP, pictures whose references were lost no longer pass as good. Good sound comes back on air after a busy spell.
- Every output goes on after a silent still without waiting for a keyframe. Slides and quiet screens go live in time, and keep their rate.
- A path that returns slower from an outage gives gaps, and not wrong times. Frames that a starved encoder stamps in bursts get their true times. Open GOPs are live from the first keyframe, and RTMP tells 29.97 fps from 30.
- Sound stays on air after a small step of its camera's clock, with frames of mixed sizes, and after its encoder restarts. Readers play on between mono and stereo Opus, and through most changes of codec.

Networks

- A link on a LAN that loses 5% of its packets carries about 100 Mbps on any kernel, where it carried 20 to 40.
- A path that grows longer, an output's own queue and an idle link are less often taken for a small link. Cameras that an agent left out after an outage return sooner.

The simulator's `--explore --edges` draws takes inside faults, long GOPs, wipes, unreadable disks and nights, and `inspect = true` judges times of day and copies.

### What the fixes cost

| Fix | Cost |
| --- | --- |
| Takes in a cut | A recorder without `keep_unaligned` that has an idle camera stands still for 75 s when any machine or a second node dies, and up to 5 s longer after an outage. |
| Machines of one name | One that reboots without stopping its agent, and returns under a new address, is waited for like a dead one, for up to 5 minutes. |
| Ctrl-C | A replaced machine's backlog that comes over 10 s later is only in clips. `gaps.csv` names it. |
| Replays after a power loss | Up to 4.5 s of a spool is `late` if its machine returns over 10 s after the nodes. One that was open through the power loss waits 5 minutes for a machine that stays off. |
| Large backlogs | More of one is kept only for the history from its capture, and not for a whole turn of the ring. |
| Overflow before a name | A gap can name up to 4.5 s of frames from before the subscription. |
| Readiness | While a wiped node waits for one that is down, no node that restarts becomes ready. To retire two dead nodes, start both empty. |
| `finish` | It needs `--without` in more cases, such as a spare gateway that shares the first one's folder, and for a day after a gateway was stopped early. Status shows a recording a second further behind. |
| Seats | One that goes back to an address that it had left votes only once a majority has admitted it. |
| Slower paths | An encoder that is truly slower after a silence of 8 s stays `unsynced` until it or `ingest` restarts. With a declared delay, so does the backlog of such a stall. |
| Stills | An RTSP camera that hangs, and refuses a second session, returns after 60 s, where it took 6. One last picture in 184, if it states no length, waits for the next. If an agent dies in a still with frames unsaved, the rest of that GOP is not given. |
| Stamps and UDP | At 10 fps or less, a busy machine gives more `unsynced` frames: 0.3% at 4 fps in a harsh simulation, from 0.03%. After a pause of bare UDP, pictures can wait up to 500 ms for the tables. |
| Shedding | On a link that has really shrunk and loses packets, it can begin 800 ms later. An output whose links all queue notices a dead node up to 400 ms later. A start on a twentieth of the needed link fails more often. |

## a5521b6

### Fixed

Recordings and replays

- Recorders passed a take that began in a cut: after an agent's restart, another machine's death, a blackout or a rewind, or on one node's word. They lacked the backlog of a machine whose camera had moved to a spare.
- Saved frames were called `lost` or `expired` because of a mirror, one short ring, passing read errors or an only copy whose node was away. A recorder that was closed far behind named nothing.
- A machine that was shut down while nodes were down, or cut off as its take ended, stalled recorders and replays.
- A take ran on, or Ctrl-C failed, because of another machine or a hung encoder. `record` lost its start if it was stopped before it had the time, lost the pictures after a silent still, and ended at 1,820 cameras.
- Rows of `gaps.csv` had the time at which they were named. A rewind could reach 10 s too far, and a replay stood still where an era began.

Agents and nodes

- An agent spooled nothing with under 4 GB free, dropped its nameless frames if a spare had the camera, and saved some twice after a crash on a failing disk. Frames that were saved long after a close were never acknowledged.
- Nodes that were wiped together said ready while the one with the only copies was down. A second node under a running node's name went unreported.
- One key could hold 31 MiB of a node's memory on each link.

Time

- An agent that restarted while all nodes were down gave frames a time of day that was 10 s late. At a jump of the time, a live output could hand frames over late, out of order or without their reference.
- With a declared delay, a path that stayed slower gave wrong times, and so did MPEG-TS in RTP.
- A seat that restarted behind a queue began an era that no clock could lock to.

Live outputs and streams

- A stall left B-frames without their reference. A camera that was added again started in mid-GOP, kept its rank or waited for a slow one's tick. An ended camera gave an instant picture, and held an automatic delay up.
- A resumed output called a slow camera's saved frames `lost`. An automatic delay missed slow keyframes.
- An outage of an output's uplink passed for a small link. From Linux 6.15, packet loss on a LAN costs fewer frames.
- A gateway welcomed a revoked key while idle, counted dropped cameras against its limit, missed a client that paused, and let one client spoil the others' failover.
- `serve` and the router broke on open GOPs after a gap, late sound, another codec of sound, or a route from an absent camera. Two `serve` processes disagreed on a PTS.
- RTMP hung up on a still, and refused a restarted encoder. A long RTSP password never worked. `ingest` missed what its UDP socket dropped.

Status, the pages and keys

- `check` said ready with too few seats, with seats or clocks that heard only the conductor, and with a key that did not cover a recording's pattern.
- `finish` forgot the gaps of earlier takes, and cameras that a key refused. A power loss at every node erased the events, and whom `finish` must wait for.
- Status hid holes, short dropouts, a machine of slow encoders and a changed URL, and miscounted restarts and pauses. No alert fired for what never started.
- The multiview showed old pictures as live, mislabelled outages, stuck on a step, jumped to 1970, denied stored cameras, changed its wall at a reload, and hung with six windows.
- Idle connections silenced both pages. Repeating `key revoke` hit the replacement key.

### What the fixes cost

| What | Cost |
| --- | --- |
| A spare for a dead machine | Recorders of that camera wait up to 5 minutes for the first machine's backlog, and so does `finish`. `record` that is stopped meanwhile exits with 2, and must be run again. |
| A new cluster | It is ready only once every seat has started. It carries a show before that, but `finish` needs `--without`. |
| Two of three nodes away | An idle camera holds recorders and replays up. |
| Links | Every agent keeps one to every node, and every gateway two more. |
| A declared delay | A camera whose delay grows for good is off air until its encoder restarts. |
| A seat behind a queue | After its restart the cluster can lack a conductor for longer than 5 s. |
| A nearly full disk | A spool leaves 4 GB free, or a quarter of the room if that is less. |
| A gateway | It keeps up to 7 s of a shared camera in memory. |
| `serve` and the router | After a gap, the slices of an open H.264 GOP are renumbered up to the next IDR. Late sound changes the program's table under one version, so some readers get it only when they join again. |
| The show file's digest | It has 8 bits that depend on a URL's path, which viewers can see. |
| `record` | With over 512 named cameras it stays 5 s behind, as a pattern does. |
| Each node | It writes its page's logbook every 2 s. |

## 4d54199

### Fixed

Recordings and replays

- `record`, `clip` and replays hung on a GOP of over 128 frames, just after a node had died, or when they dropped a dead machine's camera. `record` aborted on a long backlog; a folder that was left so goes on.
- Recorders threw away a cut-off machine's backlog, and missed takes that began or ended inside a cut. Some frames got neither a release nor a gap.
- Recorders and replays called an only copy `lost` too soon, skipped takes while new nodes filled, and named no gap for expired takes.
- A take lost its start in an early crash, and its end when the show file replaced it. A pattern missed cameras that turned up late.
- Continuing a restored recording cut its files back. A full disk, a moved file or slow syncs stopped or damaged one.
- Files and replays lacked sound that came first, came late, changed format or was named as a camera. Open GOPs lost pictures at a file's or a clip's start.
- A Python recorder lost a group at Ctrl-C. An output with another cluster's cursor silently got nothing.

Copies, "ready" and "safe"

- Dead, hung, damaged and overwritten copies were counted, so replacing nodes in turn could lose acknowledged frames. A read error made a node or an agent forget frames.
- Added nodes, a wipe and `--adopt-ring` were forgotten in a restart. Two drains at once left one copy. A cloned volume stopped saving.
- An agent overlooked its spool after a change of socket, keys or time of day, or answered before it had read it. A short spool, a full disk or one bad camera stopped it.
- Settings that named a retired seat's heir split the vote, and two nodes could conduct at once.
- `finish` and `fa_finish` said safe when it was not. `check` overstated the history.

Time

- A restart of all nodes moved every saved frame's time of day by up to 10 s, and one node's clock step damaged recordings.
- Stamps that jumped, stopped or were coarse, and a declared delay after a pause, gave groups wider than 8.3 ms. A clock could be outside its bound after a change of conductor.
- An overnight stop, an old disk, a suspended conductor or repeated blackouts lost or reordered good frames. Clusters work after 2039.
- Timecodes disagreed after midnight and for free-running cameras. Genlocked cameras above 256 fps split.

Streams

- `ingest` passed damaged pictures as good after a loss that MPEG-TS hides, and dropped steady tones, a split last picture, and frames after a long still.
- The printed SRT address was 40 s late in GStreamer. The router lacked silence for missing sound.
- One slow node could make an output shed cameras on a roomy link, and lower priorities kept their share of a full one.

Guards

- One moment without descriptors opened the pages to every local user. A revoked password worked again, and RTMP took a sender without its key.
- One client could abort a gateway, fill a node's memory, or keep an admin out. `close()` in a Python signal handler crashed.
- A blank or mistaken show file, or an early reload, took cameras off air. `[PGM]` was read as `PGM`.

### What the fixes cost

| What | Cost |
| --- | --- |
| A node's start | It is ready only once it has read its whole ring back: at least 15 s for 4 GB, and 12 minutes for 200 GB. It saves and serves meanwhile. `finish` and `drain` wait too. |
| A machine that dies between takes | It holds up a recorder of its cameras for up to 5 minutes, and `record` for 75 s. Live outputs mark its idle cameras `late`. |
| A recorder at the history's end | Repair yields to it for up to 5 minutes, so old frames can keep one copy for longer. |
| Four or more nodes, one wiped and another away | A replay waits 10 s between runs, and can then pass one whose only copy is away, with a `lost` gap. |
| A seat at a new address | It votes 2 s later, and only once a majority has admitted it or the settings name that address. A node whose settings name other seats is not ready. |
| `drain` | It needs two other nodes to stay, and fails after 15 s without them. |
| A change of conductor | Clocks allow more for 6 s, so with repeated changes behind queues slightly more exposures split. |
| A jump of an encoder's stamps | The frames that were inside it are `unsynced`. Stamps in milliseconds take 1 ms of a frame's bound. |
| Recordings | About 800 bytes a second for each file. A camera goes on in a new file at a step of the time of day, and after a gap in H.264 with open GOPs. A clip of over 256 MB is written twice. |
| Python | `next()` takes a cursor each time: about 40% more CPU at 2,400 cameras, and a live subscriber of 6,000 gets gaps. |
| A camera's named pipe | An idle shell holds it open, for up to 30 s after its agent has gone. |
