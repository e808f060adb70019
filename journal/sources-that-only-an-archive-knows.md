# Sources that only an archive knows

## The problem

An archive outlives the nodes' disks, so it can tell a reader of an agent's process that no node knows of. The reader called each such source closed. In a simulated show whose nodes were wiped while a machine was cut off, the frames in that machine's spool were then `lost`, and arrived a few seconds later.

## The options

Only the last was built.

| Option | What is wrong with it |
| --- | --- |
| Leave the source open | It is silent and has no watermark. Every recorder and complete output on the next day's cluster would wait for it, and `finish` could not give up a machine that no node lists. |
| Archive its watermarks too | That would be exact, but the context would be written again each second. |
| Close it, and call its missing frames `unavailable` | Alone, that doubts the tail of every agent that ever crashed, even one whose successor listed its spool. |
| The same, and the archive keeps which sources it saw closed | Chosen. |

A source that the archive did not see closed holds up nobody, as it would not with no archive. But what is missing of its unsaved runs is `unavailable`. A replay passes that at once, and any other output waits one patience. An archive that stands alone calls all its sources closed, since nothing can reach it.

## A wrong guess

We first doubted all runs of such a source. But an open successor speaks for its predecessor's runs, so frames that had died with an agent became `unavailable`. A run that its manifest calls saved is now not doubted.

## Also found there

- The archive kept each manifest as its recorder got it, so one with a node's key archived the spool's secret. It also told a key of other keys' cameras. It now uses the nodes' `restrict_manifest` for both.
- It listed frames that were too young for a delayed key as held, and then refused them. Readers asked again and again, and each time the store was read. It now withholds them from its listing as a node does, and looks again each second.
