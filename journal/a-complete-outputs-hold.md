# How a complete output's hold ends

## The problem

Only `record` had a hold. A library's recorder that was away for longer than the history got `expired` gaps on disks with room to spare. `finish` knew of it only from status, which forgets an output after 10 minutes, and then said safe.

The hard part is the end. A hold never expires, a ring never shrinks, and Kestrel writes 864 GB an hour. `record` has a folder and an operator, but `watch --complete` is often killed and forgotten.

## What was chosen

The hold says whether a later process could take it up. That is so once the program has asked for a cursor, which carries the hold's id.

- `close()` releases it, and so does a goodbye if there is no cursor.
- A goodbye with a cursor *puts it down*. Nodes keep its frames, and `finish` names it without failing.
- When the kernel closes the link of an author with no cursor, the node writes the next version itself, as *abandoned*. Nodes keep nothing for that, and `finish` still names it.
  An author that hangs up only because it cannot hear the node says so first, and its next word overrules the node's in any case.
- A silent author keeps its hold.
- A rewound output is *replaying* until it has caught up. `finish` waits for it, as it did before, but nodes keep nothing.

A gateway authors its clients' holds with their keys' rights. Otherwise a made-up cursor could release any recording's hold.

## Options

| Option | Why not |
| --- | --- |
| A hold that lasts as long as its link | A node closes a silent link after 15 s, so a paused or cut-off recorder would lose frames. `finish` would forget one that crashed. |
| A time limit for a silent author with no cursor | A timer would decide what is kept. Status warns of such a hold within 15 s, and `finish` makes the operator close it. |
| `finish` fails for an output that was put down | This was built first. The test of a whole show runs `watch --cursor --count 100` and later `finish`, as the manual allows, and it then waited for its whole timeout. |
| Progress that follows the last cursor taken | `finish` would wait for ever for a program that seldom takes one. A ring keeps a quarter of itself before the first frame that is lacked, so a cursor that is 20 s old is safe without this. |
| A hold for replays too | A ring that cannot grow stops repair for a hold near its edge, and a replay can stay there for ever. |

Python's binding reads the cursor before every group, for the sake of Ctrl-C. That would have made every Python program resumable, so it has a call of its own, `fa_peek_cursor`.

## Two outputs from one cursor

They shared a hold and overruled each other for ever, so `finish` said safe while one was cut off. Now an author that is overruled falls silent. It reclaims the hold twice, and takes a new one the third time. Only the lower version is overruled, so only one of the two leaves.

A gateway's session is also overruled when its client has moved to another gateway. It therefore stays silent until it has given out more groups than a client may ask for ahead, which shows that the client is still there.

| Option | Why not |
| --- | --- |
| Take a new hold when first overruled | A dead predecessor's last version can arrive late, and nobody would then end the old hold. |
| Take one at the next group | A session that was left behind can still have 64 requests to answer. |

In the test, two outputs of the library part within 2 s, and two clients of a gateway within 10 s. [A later fix](bugs/a-copy-took-over-a-recorders-hold.md) parts a copy that starts while the first is silent. Before it, we took that case for an assumption, as follows.
A test of twins cuts off a recorder in one world and kills it in another, and the nodes' holds are the same to the byte. Keeping the first hold too would make `finish` fail after every real power loss, and grow the rings until the disks were full.
Comparing the outputs' names does not tell them apart either, since a program may be renamed between two runs. In the world where the first returns, all 3,950 frames that it lacks are named, and its successor has them.
An output that crashes before it has stored a cursor with its new hold leaves that one open, until an operator gives it up.
Its successor could work out that hold's id and release it. We did not build that: a namesake that crashed just after it stored the new cursor leaves the same hold, and would lose its frames.

## What it replaced

- Stores no longer track readers near the history's end to pause repair. A pressed ring does that. A recorder on a link of 1.5 times its cameras, behind a dead machine and a dead node, lost thousands of frames, and now loses none.
- Agents no longer send the start of a long backlog last. With a 30 s cut on rings of 33 s, a recorder with a hold still called 584 frames `late`, because the later part came first and was about to be overwritten.
- `finish` no longer asks status about recorders.

## What it costs

Each complete output has one more link to each node. It opens them after its first listing, so that a replay's first frame does not wait.
