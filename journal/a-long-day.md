# A long day

## The question

Does a show that runs for an hour, through restarts, takes, marks and replays, keep every frame? Do memory, CPU and the catalog level off? Do the packages carry it?

**It kept every frame, and `finish` said safe. The catalog does not level off, and neither does whatever reads it.**

## Method

    scripts/long-day FOLDER --minutes 61 --package UNPACKED

The programs and the Python library came from the Debian package of 8c57bc14, unpacked outside the checkout. Each of nine machines had a network namespace, a folder and keys of its own, so live frames went by the lane, encrypted.
All of it ran on three reserved cores of a shared machine. Builds shared those cores too from minute 51 to 59.

- Three nodes, with rings of 0.3 GB that could grow to 1 GB.
- Three agents, each with an ffmpeg encoder that has B-frames and sound, and ten genlocked cameras of a library. Four of the ten open and close every few seconds, which made 6,397 takes.
- A recording of everything with an archive, and one of the takes alone. A live and a complete output, in Python.
- A router whose replay channel ffmpeg decoded all day, and an operator at the multiview's API. The operator made 323 marks and as many playlists, gave 968 cues, and cut 640 clips, half of them of any moment of the day.
- 84 faults, one at a time: 30 of nodes (power loss, kill, restart, cut), 24 of agents (kill, restart, cut), 22 of the recorder or its gateway, and 8 kills of the complete output.

One node, one agent, the second recorder, the router, the multiview and the live output were never restarted, so that a leak in any of them had the whole hour.
The pictures are tiny, to fit 8 GB of disk. So this tests the counts of frames, takes and restarts, and says nothing of bytes a second.

Each library picture carries its camera and its number, and ffmpeg's streams were kept as they left the encoders. A frame may be missing only from 2.2 s before its own agent was killed or stopped until 3 s after it was started again. A cut excuses only live frames, and a fault of a node or a recorder excuses nothing.
One flipped bit in a file, and a file that was cut short, each failed the check.

## What was kept

| | Frames, once and in order | Missing while their agent was away | Missing otherwise |
| --- | --- | --- | --- |
| The recording's library cameras | 5,842,360 | 44,712 | 0 |
| Its ffmpeg pictures | 331,999 | 341 | 0 |
| Its sound | 519,160 | 8 | 0 |
| The recording of takes | 1,884,438 | 14,698 | 0 |
| The complete output | 5,842,360 | 44,712 | 0 |
| The live output | 5,801,677 | 85,395, with the cuts and 10 s after each outage | 0 |

Every group was one exposure. The channel's reader decoded 221,127 pictures with no hole or error, and 638 clips were whole. `finish` said safe after 14 s. No process ended by itself.

## What levelled off, and what did not

Each figure is the median of ten minutes, from samples 10 s apart. CPU is a share of one core. Every process, even one with nothing to grow, took about a fifth less CPU in the last ten minutes than in the ten before, so the end's CPU is that of minutes 40 to 50.

| | Start | Minutes 20 to 30 | End | Levels off |
| --- | --- | --- | --- | --- |
| Open files of a node; the multiview; the recorder | 112; 130; 68 | 113; 130; 68 | 114; 130; 68 | Yes, in every process |
| An agent | 2.5%, 8 MB | 2.4%, 17 MB | 2.7%, 17 MB | Yes |
| `ingest` | 0.7%, 10 MB | 0.7%, 10 MB | 0.7%, 11 MB | Yes |
| The live output | 3.5%, 13 MB | 3.3%, 15 MB | 3.9%, 15 MB | Yes |
| A node | 8.1%, 131 MB | 11.2%, 217 MB | 12.1%, 234 MB | Yes, once its ring is at its limit |
| Its ring; its logbook | 0.3 GB; 34 KB | 1 GB; 99 KB | 1 GB; 123 KB | At its limit; nearly |
| **The catalog's file** | 157 KB | 673 KB | 1,264 KB | **No** |
| **The complete output** | 6.1%, 21 MB | 10.9%, 29 MB | 15.1%, 36 MB | **No** |
| **The recorder of takes** | 2.8%, 22 MB | 4.6%, 28 MB | 6.6%, 36 MB | **No** |
| **The recorder with the archive** | 7.4%, 64 MB | 11.1%, 116 MB | 15.2%, 169 MB | **No.** Up to 64 MB is its cache of indexes. |
| **The multiview** | 7.2%, 38 MB | 8.3%, 73 MB | 9.2%, 110 MB | **No** |
| **The router** | 7.9%, 27 MB | 7.8%, 31 MB | 8.6%, 37 MB | Its CPU does |

### The cause

A manifest lists at most 1,024 saved runs, so one agent that runs all day levels off. But each restart of an agent begins a new manifest, and the nodes forget a closed one only once the catalog has 16 MiB. At about 220 bytes a take, that is some 75,000 takes.

Every ledger reader has its own copy of the catalog, and the multiview has a pool of them, which probably explains its memory. At any change of the catalog, a reader reviews every run of every manifest. In a profile of a complete output at 3,000 takes, that was a third of its time, and `CameraRuns::reach_back`, which also walks them all, a sixth.
The recorder also writes `record.state` whole each second, and the archive its root and its context. Those had 813, 550 and 865 KB at the end.

For each 1,000 takes, a complete output or a recorder takes 1 to 2% of a core more, and the multiview 14 MB. That is at two takes a second, each of which changes the catalog. A show of a few thousand takes will not notice. One of 50,000 would fill a core of each complete output, if the slope holds.

### Why it was not fixed

| Option | Verdict |
| --- | --- |
| Review only the runs of open sources, unless a source has come or closed | Not built. It saves about a third of the growth, and levels nothing off. A settled run's verdict also depends on the view's skips and the horizon, and today it is looked at again only because a jump changes some manifest. Taking that away risks a wrong answer. |
| Forget a closed source once the rings, the holds and the archives' readers are past it | This is the cure, since it bounds every reader at once. But `finish` and a recorder that returns learn of lost takes from those manifests, so it needs a summary to stand in for them, and new sweeps. |

It is a known issue. Our wrong guess was that the limit of 1,024 runs would show as a knee after half an hour. The restarts hid it.

## What else it found

- Five cues and one clip of old moments were refused while the recorder that serves the archive was restarting. That is as documented, but a cue said that the moment was "no longer in the history". It now says that an archive does not answer.
- `finish` printed 1,119 lines. Each start of a recorder reports all of its folder's gaps, and each was listed. That is a known issue.
- A run of six minutes on a later build had five exposures split between two groups, just as an agent restarted. The independent record had found the same, and the next run, with its fix, had none. The hour had eight such restarts and no split.
- Once the rings had come round, both recordings called the end of each killed agent's runs `expired`, where they had rightly said `source_ended`. [That is fixed](bugs/a-crashed-runs-end-expired.md).
- A run of 11 minutes on a later build, with 34 faults, also kept every frame. One camera, whose take began 0.2 s before its agent was killed, went on in a second file for three minutes, and then in its first again. That is a known issue. The check had assumed that a camera's files never interleave, which the manual allows, so it now merges them.
- A last run of 8 minutes on two cores, with 26 faults, kept every frame too, but failed one check: the replay channel's reader missed one picture of 30,269. The cause was not traced, and it is a known issue.
- The script's own operator tried to delete a clip that was still being cut, as the day ended. The API rightly refused, and the operator now waits.
- Following the manual from the same packages found that [a relay never opened its UDP port](bugs/a-relay-never-opened-its-udp-port.md). The commands of the pages on two networks, standbys, replays, the archive and S3, editing, fair play, a pair of routers and house time worked as written, on one machine.
