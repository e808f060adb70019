# Agents say what exists

## Problem

A recorder had to decide that nothing more would come, and it decided that from silence. A dead machine and a cut-off one are equally silent, so each fix traded a loss for a stall.
A machine was known by its name, its address and its spool's path. One that rebooted to a new address stalled recorders for 5 minutes, and so did one whose first restart reached no node, since the note beside the spool kept one predecessor.

## What was chosen

Each process of an agent is a *source* with a random id. It is the only author of its *manifest*, which lists its runs, so copies need a version and no vote.
A *watermark* each second says how far the runs have come. No timer closes a source: only its goodbye, a successor on its spool, or an operator. `Catalog` holds that rule once, for nodes, readers and `finish`.

## Options

None of the rejected ones was built. The figures are calculated, for 600 machines of four cameras and 30 nodes.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where unsaved ranges go | In the manifest. Every manifest would change each second, and every node would rewrite its file for ever. | In the watermark, which stays in memory. A test holds a manifest's version still through 30 s of frames. |
| Whether a watermark is ever written | Never. After a restart of every node, a dead machine's `through` would be zero, and it would hold up replays of times long before its death. | The last one of a source that has fallen silent goes in the file. |
| When a successor closes its predecessors | Once the spool is empty. A ten-minute backlog of one camera would hold back the machine's other cameras. | Once it has *listed* the spool. Its own listing then says what is still to come. |
| How a living source overrules its clone or an operator | By time, or by "it was heard afterwards". A dead source's last messages can arrive after its successor's. | A node tells the source who calls it closed, and the source names them in its next manifest. That word is later by cause, so it needs no clock. |
| Who hears the agent | Every node, each of which tells every other: 600 × 30 × 29 watermarks a second. | Three nodes. Each tells the others only what it heard first hand, which is a tenth of that. Each second a node also compares versions with one other, for what that missed. |
| The file | One checksum, as for the node's facts. One bad byte would forget every open source, and forgetting must never give a "safe". | A checksum for each record, and a search for the next after damage. A test flips each byte in turn, and loses at most one record. |
| The list of predecessors | It only grows. A crash loop of 5,000 starts would put 100 MB of ids in the catalog. | It grows until a node has the closing manifest on disk, and is then cut to the last 32. |
| The source's id | The agent's instance, of which only 32 bits are random. Ten thousand starts would collide about once in a hundred shows. | 64 random bits. |

## The watermark

`through` is the least of three things: 3.2 s ago, for a camera that has yet to open and whose first frames may be guessed early; the oldest frame that waits in the agent, less as much;
and the last instant of each open run whose encoder has spoken within 10 s. So an encoder that is 20 s behind, but still sending, holds `through` back, and a still picture holds it for 10 s.
It is zero until the spool has been read. These times decide only what an ordered output calls `late`.

## Size

A manifest lists every unsaved run and the last 1,024 saved ones, within 1 MB, and says up to when it has left any out. A long one is sent at most about once a second.
A node forgets closed sources, oldest first, beyond 16,384 records or 16 MB, and never an open one.

## A wrong guess

The first run of the tests had every show fail, with agents sending the same frames for ever. The catalog was blamed, and was innocent: the tree had been rebased during a build, and the objects had two different codecs.
