# `record` as a copier and a renderer

## The problem

`record` followed a complete output, and took its groups apart again. So it had one watermark for all cameras, and had to decide from silence when to move that on.
Two nodes dying together stopped the files of cameras that they had never held. One camera whose sound the muxer refused ended the whole recording, and did so again at each restart.
A backlog that came after the wait for a spare was named `late`, and was in no file.

## What was chosen

`playout/copier` sets the ledger's listing against what it has, fetches the difference, and hands each camera's frames to a sink. It has no I/O. `media/out` is the sink for `record` and for `clip`.

**What is kept does not depend on any timer.** An entry counts as kept, in the hold, once it is in a file or in a chunk. One rule decides only the order of writing: an entry waits for earlier ones of its own camera that are held, or whose source is heard.
Two minutes without any change end that wait.

**The state is what the files have.** Each camera has reels, and a reel is a list of spans of runs. The copier and the renderer build theirs with the same function, one from what was handed and one from what was written.
Each write's mark carries the reel's last 32 spans, so a file that is ahead of `record.state` is continued, as before.

## Where a spare's pictures go

Say that a machine falls silent at picture 100, whose keyframe was 90, and a spare takes over. Days later, 101 to 500 arrive.

| Option | What happens |
| --- | --- |
| The spare goes on in the same file, and the backlog gets a part of its own | 101 to 119 cannot be decoded without 90 to 100. They would be saved, and in no file. |
| The same, with 90 to 100 written again as a hidden lead-in | The last GOP of every camera must be kept or fetched again, perhaps after the rings have let it go. Readers differ in whether they follow the edit list of a fragmented file, and one that does not would show 11 pictures twice. |
| **The file stays at its hole, and the spare gets the next part** | The backlog is appended to its own file. Nothing is written twice, and nothing needs a lead-in. |

The first two were designed on paper, and neither was built. The third is also the least code, and is right for two machines that hold one name at once: each gets one unbroken file.
Its cost is that a takeover from a silent machine now begins `NAME.2.mp4`, where it used to leave a hole in one file. An agent that stops properly, or restarts with its spool, still continues the file.

A hole in the middle of a run is treated in the same way. The next part begins at the first keyframe behind the hole, and the frames before that keyframe wait in a chunk.
In an open GOP, the few frames that are shown just before that keyframe need both parts, and are named `undecodable`.

## Sound

The first design gave sound the same rule as pictures. But a camera's sound is a log of its own, on other nodes, so the usual hole is in only one of them. The picture would have moved to a new part, and its sound stayed in the old one.
Sound needs no frame before it, so it now goes wherever the pictures of its time went, and passes holes. In a first test, sound that came too late for its file went into an older file that had room, far past that file's pictures. It now gets a part of its own.

## Chunks

| Option | Verdict |
| --- | --- |
| Write everything to chunks, and render from those | Twice the disk traffic of a calm show. |
| One chunk for each checkpoint, with all cameras | One waiting GOP would pin every other camera's bytes, and damage would cost all of them. |
| **One chunk for each stretch of one run, once it has waited 10 s or memory is short** | A calm show writes none. The nodes keep the frames for those 10 s, since the hold still lacks them. |

## `gaps.csv`

It had a row for each `unsynced` frame, since each group named its own. Rows are now merged by run and `seq`, so adding one again changes nothing, and the file is replaced only when a row has changed.
The file itself is the store of those rows. Keeping them in `record.state` would have needed two saves a second, since a row must be durable before the frames that it speaks of.

## Where a recording begins

A run is listed from its last saved keyframe before the start. A machine that comes back from a cut sends its newest frames first, so that keyframe moves on as its backlog arrives. The copier wrote a few frames from each in turn, and the file began with stray pictures and false `hole` rows.
This was first blamed on a restart of all nodes, and did not show on an idle machine. With the returning link held to 6 or 20 Mbps it showed in 6 of 6 tries, two of them with no restart.

| Option | Verdict |
| --- | --- |
| Only pin a run's place once any of it is written | No hole, but the file would begin where the cut did, however long ago. |
| Only leave frames from before the start unfetched while a hole follows them that begins before it too | 5 of 6 files began at the right keyframe. In the other, nobody had yet measured the jump, so the backlog could have been from after the start, and had to be taken. |
| **Both** | Chosen. Such a file begins early, at a keyframe, and has every frame from there. |

Frames that wait in this way are not counted as kept, so the nodes hold them.

## Where a recording ends

At first a run ended at its first frame whose time was past the stop. The simulator showed a silent loss: after a blackout, frames captured before the stop carried times after it, and were left out while `finish` said safe.
Those were `unsynced`, and timed by a new era. A guess now ends nothing. Such a run is owed up to the count that its source listed when its `through` passed the stop, or up to its first well-timed frame past the stop, if that comes sooner. An `unsynced` camera's file therefore runs about 4 s over.

## Cost

24 real H.264 cameras of 8 Mbps were recorded by pattern, with three nodes and the recorder on three cores of a busy machine. Each figure is of 20 s, and the builds took turns.

| | 272142c | The copier |
| --- | --- | --- |
| The recorder's cores | 0.082, 0.146, 0.094 | 0.105, 0.105, 0.096 |
| The three nodes' cores | 0.193, 0.202, 0.207 | 0.175, 0.170, 0.163 |
| Bytes to the disk for each byte of the files | 1.006 in all three | 1.005 in all three, with no chunk |
| Peak memory, MB | 194, 199, 195 | 407, 375, 360 |
| A clip of 16 cameras up to now, s | 1.0, 2.3, 1.1 | 4.5, 4.3, 4.5 |

The last two rows were faults. Every file's first write waited until all sources had listed that time, about 4 s, and it now waits 2 s at most.
A clip was meant to end once each camera had a picture past its end, but its query stopped at that end, so it never saw one.
With both mended, three more runs gave peaks of 262, 298 and 265 MB, clips of 1.2, 1.2 and 1.1 s, and 0.07 cores, on a machine that was less busy by then.

`scripts/measure-record` then recorded the whole of Kestrel by pattern: 240 cameras of looped H.264 at 8 Mbps. Nodes, agent, cameras and recorder shared six cores of a 32-core machine whose load was 96 to 106, mostly work of idle priority. Each figure is of 15 s, and the builds took turns.

| | 272142c | The copier |
| --- | --- | --- |
| Into the files, MB/s | 144, 244, 246 | 231, 233, 233 |
| The recorder's cores | 0.63, 0.78, 0.80 | 0.63, 0.64, 0.69 |
| The three nodes' cores | 1.08, 0.96, 1.00 | 0.54, 0.59, 0.62 |
| Bytes that the recorder wrote, for each byte of the files | 1.007, 1.006, 1.005 | 1.005 in all three |
| Bytes that the nodes read from their disks, likewise | 1.14, 1.21, 1.19 | 0.001 in all three |
| The recorder's peak memory, MB | 599, 597, 617 | 1,116, 1,127, 1,126 |

Files grow once a second, so the first row is good to about 7%. The old recorder fell behind in its first run. It stayed 5 s behind a pattern, so all that it got had left the nodes' memory.

Sampling the memory showed that it all came in the first 4 s, and that the heap then kept it. Every file's first write waited 2 s for sound that nobody had listed yet. A camera that was already running has no such sound, so it no longer waits.
With 24 cameras that had run for 8 s, on three cores at a load of 80 to 135, the peaks were 194, 182 and 199 MB at 272142c, 328, 358 and 341 MB before that change, and 194, 196 and 200 MB after it. Kestrel was not measured again.
Cameras that all begin during a recording still cost those 2 s.

## From end to end

`scripts/main-job` has four ffmpeg cameras with B-frames on three machines, three of them with sound. The recorder was killed and one machine cut off for 200 s, while another died for good and a node lost power. The rings grew from 300 MB to between 837 and 1,374.
The files had all 75,281 acknowledged frames, in order. A live `serve` had all 12,755 pictures of each healthy camera, and paused for 40 ms at most. That was one run, at a load of over 100.
It is not in CI: it has run only twice, and one late stamp on a busy machine would fail its live check.

## A mistake on the way

The copier first found the start of a camera that a reload had added by asking a second query and pinning each run's index. The reader then gained a start for each camera, and that code went.

## Frames that no file can take

They counted as kept once `gaps.csv` named them, so the nodes let them go, and `finish` called a recording of an unknown codec safe.

| Option | Verdict |
| --- | --- |
| Leave them out of the hold | The nodes would keep them until their disks were full, and no recorder could ever end that. |
| Keep their chunks | One file a second for each such camera, in a form that no tool reads. |
| **Their bytes end to end, and a row for each** | For most codecs that is a stream which stock tools play. The rows are also the record of what is kept, so the checkpoint needs nothing new. Chosen. |

An unknown codec fails `finish`. Pictures after a lost packet do not, since no release could ever decode them.

## A moved file

The rest of its GOP was in no file. Beginning the next file at the last keyframe would repeat pictures, and would need every camera's GOP in memory. Writing only whole GOPs would hold a still back for ever.
The recorder now keeps a descriptor of each current file, and finishes the GOP through that. A file that has gone to another disk has no link left, and those pictures are kept aside.

## A stalled encoder at the end

An agent takes 10 s of silence for a still, and lets its watermark pass. An encoder that stalled for 33 s across a recording's end then handed over earlier frames, which the hold had called kept.
No observer can tell the two apart at that moment. Exiting with 2 would fail every recording that ends on a slide. So the command says what it presumes, and the hold lists the rest of such a run apart.
Nodes go on honouring that part of an ended hold, by the frames' own times, and `finish` asks them.

## Joins, and machines that cannot matter

A run with no keyframe and no `follows` was joined to whatever its reel had last. The listing now names the run before it on the same machine, and the guess remains only for rings of earlier releases, which have no manifests.

Each manifest also says which cameras its agent may begin: its show file's, until it meets another, and otherwise its key's. A silent machine that cannot match a pattern is not waited for. If it had an unplanned camera after all, `finish` still names the recording.
