# Edits of marks and playlists take turns

## The problem
Two operators at different multiviews changed one playlist within a moment. Each gateway checked the `revision` against its own copy, and the nodes kept the higher version. So one edit was gone, and both were told that they had succeeded.

## Options
| Option | Verdict |
| --- | --- |
| The earlier clock wins, and the loser is told | Clocks differ, so a later edit could still replace one that had been answered. |
| Nodes refuse a record that was not made from theirs | The one node that takes the loser passes it on, and it then wins everywhere. |
| Each edit is a record, and the playlist is their sum | It works through partitions, but needs a rule for each pair of edits, and compaction. |
| The conductor orders them | It has no disk, and an edit would wait for an election. |
| **Paxos in the gateway, with two of the catalog's records as its registers** | Chosen. Nodes do not change. |

An edit stores a turn on a majority, reads the record from a majority, stores its change under the turn's version, and reads the turn again. One that was overtaken cannot tell whether its rival saw it, so each record lists the last 64 versions that it was made from. The edit takes another turn, and repeats its change only if its version is not among those.
Turns are 64 empty playlists with even ids, which all records share. A turn for each record would have pushed real deletions out of the catalog.

## What failed
With one node of three back from a restart, an edit never ended. The node had learnt the turn from its peer, so the gateway did not send it, and a node confirms only what it is sent. New marks had the same fault. A gateway now sends its own records regardless.

## Cost
A change or a deletion takes two writes of the catalog in place of one, and a node rests 200 ms between them. It needs a majority of the members, where two nodes were enough. An overtaken edit waits 0.5 to 1.5 s, which is the one new duration. New marks are as quick as before.
