# An archive of packs, served as a store

## The problem
History was two minutes, and nothing could replay a recording's MP4s. Operators need any moment of 12 hours, and an editor needs it when the cluster has been packed away.

## What is on the disk
| Option | Verdict |
| --- | --- |
| Keep the copier's chunks, one file for each camera and second | The first plan. Twelve hours of 240 cameras is 10 million files, or 240 uploads a second, and finding one means listing them. One checksum covers a whole chunk. |
| Read the MP4s back | It would halve the disk. But they lack entry headers, so a replay could not tell aligned frames from guesses, and some frames fit in no file. |
| A folder for each minute of cluster time | A backlog comes minutes late, so old indexes would change, and readers fetch by position and not by time. |
| **One pack for each checkpoint, under a tree in the order of writing** | Chosen. It is three writes a second whatever the show, nothing but the root changes, and late frames are no special case. |

Only the last was built; the others' figures are arithmetic. A page has 16 children, since the root is written each second and lists up to 15 parts of each level for each run. With 64 it would be three times as large, to save one read.

Everything but the frames can be worked out from something else, so no single wrong byte costs more than one frame. A test changes bytes all over each object and counts.

## How readers reach it
| Option | Verdict |
| --- | --- |
| A second `LedgerReader` that reads files | It would repeat the rules for lead-ins, holes and eras, and a show would still need a server. |
| The archive as a member of the view | Placement, repair and the count of silent members would each need an exception. |
| **A server of the stores' own messages, named by a record in the catalog** | Chosen. A reader adds its holdings to the nodes', and asks it last. |

With `--from`, the same server runs inside the command and also gives out the view and the time, so `clip`, `serve` and the multiview only get another address. It has a key that is made on the spot, since any user of the machine can reach a loopback port.

Three things are easy to get wrong:

- An archive's copy of a manifest may call a source open that the nodes have forgotten. Every reader would then wait for that machine. So a source is closed while only an archive knows of it.
- The nodes answer first that a frame has expired. Nothing is called gone while an archive is about to answer, and what one has listed is `unavailable` while its link is down.
- Nodes trim their map to the time of day with their rings. The archive keeps the whole map, and readers merge it in.

## S3
libcurl signs the requests. Amazon's SDK is not in Debian 12, and its default chain of credentials calls a metadata address. A recorder first wrote straight to the bucket, and blocked while the server was away. [A copier has replaced that](one-recorder.md).

## Measurements
`scripts/measure-archive` ran on two cores of a busy machine. Each range is of three rounds.

| A new process finds a moment of 12 of 240 cameras | First, from disk | Median of 50 | Worst |
| --- | --- | --- | --- |
| In 1 hour | 21 to 31 ms | 16 to 18 ms | 65 ms |
| In 12 hours | 28 to 33 ms | 23 to 26 ms | 58 ms |

The tree gains a level each time the archive grows 16 times as long. Those packs had one small frame of each camera, so real ones add the reading of a larger table to both rows.

| 30 operators ask at once for 12 angles at 8 Mbps | Median first picture | Worst |
| --- | --- | --- |
| From the archive | 1.0 to 1.2 s | 1.5 s |
| From the rings | 1.6 to 2.0 s | 2.4 s |

A live output had no gap meanwhile. The nodes, the recorder and all the operators shared the two cores. The goal of 1 s from the archive was missed there, and has not been tried on separate machines.
