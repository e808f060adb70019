# Rings that refuse

## The problem

With `when_full = "refuse"`, an ordered output frees room only by reading on, and reads on only if the ring takes the frames that it needs next. Newer frames took whatever it freed. It was also told to hurry, as if its frames were about to be overwritten, and so it called spooled frames `late`: 4,500 to 45,000 of them in [the first attempts' table](bugs/rings-that-refuse-made-a-recorder-skip.md).

## What was chosen

1. Such a ring reports nothing at risk near a hold's position.
2. Its last eighth is a reserve. There it takes only frames up to the slowest hold's position, plus the time that half of the remaining room lasts, and at least 3 s.
3. Outside the reserve it saves what it refused in the order of capture, by the line that a slow disk has. That line stands still in the reserve, speeds up while nobody has frames for it, and is dropped once no hold is open.
4. It reuses a segment out of turn if all its frames are older than any that a hold keeps.
5. It gives backlogs no segments of their own.

The reserve and the reuse make sure of progress. The line only makes it quick.

## Numbers

Rings of 512 MiB last 50 s in this show, and the output is away for 140 s. These are the 3 minutes after its return, in virtual time.

| | Late or expired | Seconds of the show that it read beyond the full rings |
| --- | --- | --- |
| Before | thousands | |
| 1 to 4 | 0 | 90 |
| All five | 0 | over 200 |

Without the fifth, the frames that it needed counted as older than the history. They went to the two segments that such a backlog may have, each of which stayed pinned for the 20 s that a cursor may be old. It advanced by 3 s every 22 s.

## Options

These were reasoned through, and not built.

| Option | Why not |
| --- | --- |
| Only a line at the hold's position plus a third of the ring | A ring can fill while the output waits for a machine that is cut off. It then has no room for that machine's frames, and with endless patience the spools would overflow. The line also never crosses a break in the show. |
| Only the reserve | Live frames land in every segment, and pin it until the output has caught up. |
| The reserve, but segments in turn | A heavy machine's backlog lies behind frames that are needed later, so it uses the reserve up once. |

## What failed

Saving in order at first went on after the hold was given up, so new frames waited over 20 s for their acknowledgements, for nobody's sake.

A slow disk's line is dropped after a second with no frame, and so was this one. But a ring is also idle while it is sent frames that it already has. Live frames then pinned most of a ring of 256 MiB, and the output read at a third of real time for good. With a line that speeds up instead, it caught up in 190 s, and a break of 10 minutes takes about 12 s to cross.

## What it costs

A ring refuses an eighth sooner. If the output waits for a camera whose next frame lies beyond the reserve's limit, as after a long still, only its patience ends that. There is one new duration, the least lead of 3 s.
