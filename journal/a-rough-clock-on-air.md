# A rough clock can still go on air

## Problem

A machine 40 ms away that truthfully declared 6 ms of asymmetry had no live frame, and the way out was to declare 3 ms falsely. A director would rather have a picture that is a frame off than none.
A live output could already ask for such frames with `keep_unaligned`, but nothing that shows pictures used it.

## Options

| Option | Verdict |
| --- | --- |
| Feed each decoder from `unaligned` | Dropped on paper. That list is in capture order, does not begin at a keyframe, and has no instant picture. It also comes early by the bound, since an agent dates an unsynced frame by the earliest that it can be. The router, the multiview and the plugins would each have had to mend all four. |
| Have the agent call such frames `assumed` | Every stream would get them, asked or not, and their basis would be false. |
| Have the output place its own copy as it arrives (kept) | One function. The frame then takes the path of an assumed one: the same rules for lateness and references, an `unsynced` gap, and a place in `to_decode`. |

The place is the instant that the best estimate of its capture would have got with no error at all. Using the estimate itself would have made a group for each rough frame, and given streams no tick for their stamps.
Taking the nearest tick would align a genlocked camera that is off by up to half a period, but can put two frames of a free-running one on one tick.

## Which frames

The first plan was a limit in milliseconds. But the bound of sound includes what its muxer may hide, which is as long as the picture's encoder takes, so a limit of 30 ms would have played a camera without its sound.
So it is a switch, and the mark gives the bound. A guess has a bound of a second or more, and never plays.

A clock that cannot be certified has the basis `none`, which `keep_unaligned` leaves out. Its bound rests on the round trip alone, and is as true as any, so it plays too. That is the player at home who declared nothing.

## Figures

In virtual time, with B-frames, sound and a node's power loss, an output that asked decoded every frame of 40 s, and one that did not ask decoded none.

| One way, and back | Declared asymmetry |
| --- | --- |
| 23 and 18 ms | 4.6, 5 and 5.4 ms |
| 23 and 17 ms | 6 ms |
| 15 and 25 ms | 10 ms |
| 90 and 60 ms | 30 ms, or none |
| 45 and 25 ms; 6 and 4 ms | None |

A bound near the window's edge may fit some frames and not others. Those play unbroken, but the mark would flicker and flood the log, so it lingers for 5 s.

Complete outputs do not place rough frames, so a replay in `serve` or the multiview lacks them. `record` and `clip` have always written them.
