# Telling a small link from a slow node, and noticing it in time

## Problem

A drawn show with two networks gave a false `shed`. Shrinking it left one network and one throttled node, so we wrote the two plainest shows of that kind and tried many seeds of each. Both failed far more often than any drawn show had suggested.

| Show | Seeds that failed |
| --- | --- |
| One of three nodes falls to 10 Mbps, and two outputs watch four cameras of 8 Mbps | 16 of 100 |
| An output's link falls from 96 Gbps to 50 Mbps, under 48 such cameras | 19 of 20 |

The shipped `scenarios/failures/bad-outputs.toml` is of the second kind, and failed in the simulator too. All figures are counts of simulated shows, so they repeat exactly.

## One slow node

An output sheds nothing if only one path is bad, since each camera has a copy elsewhere. But a lane counted as bad only with 200 ms of lag, and this one hovered between 100 and 200. One review below that mark was enough to shed.

| Rule for a bad path | Failed, of 100 |
| --- | --- |
| 200 ms of lag | 16 |
| Or another link brings four times as much | 14 |
| Or another link brings more, and meets no queue at all | 0 |

The last is a fact and not a threshold. Were the narrow place shared, a link with a backlog would get at least as much as any other, and all would wait in its queue. With two networks, a flapping link no longer counts as a second bad path, and a node's two links count as one.

## A link that shrinks

A lane's window rests on the best rate of its trains in the last 80 to 160 ms. After the fall, three lanes went on at full rate for that long, which put 17 MB into the queue before the link. The output shed within 0.6 s, but its five kept cameras then waited for 2.7 s behind frames that nobody could withdraw.

A lane now goes by its latest train once that is under an eighth of the best and its reports come 30 ms later than any allowed queue explains. It needs both, so neither a paused receiver nor others' queue sets it off. Only the window follows, and the pace stays.

| Change | Failed |
| --- | --- |
| None | 19 of 20 |
| As above | 4 of 20, and 4 of 30 more |
| Going by the oldest packet in flight, without waiting for its report | The same 4 of those 30, so it was not kept |

What is left is one burst of keyframes, which has left before any report can come back.

## The first camera stayed shed

A camera that could not play even alone does not take the lesser ones with it. With a keyframe 20 times its other frames, a camera's first few seem that heavy, and it then had to fit beside the lesser one to return. It now takes its place back.

In `throttled-output-has-one-silent-link`, whose link carries a twentieth of its need, that and the four-times rule took the failures from 10 of 100 seeds to 6.

## Trials on a very slow link

The lane's change turned `explore.small-link-keeps-what-fits` red. Its rate of failures had not moved, 3 of 180 seeds before and after, but three now lay among the 60 that CI runs. There two cameras need 4.05 Mbps of a link that brings about 4.6, and a trial of 290 ms holds only 170 KB. Frames count once they are whole, so one keyframe is a sixth of that.

| Change | Failed, of 480 |
| --- | --- |
| None | 5 |
| A trial goes on until 250 KB have come, for up to twice its time | 2 |
| That, and no shedding while the wait is falling | The same 2, so it was not kept |
| The longer trial, but only if it has not kept its pace | 1 of 240 |

The last is in use. Lengthening every trial slowed the return from a shortage, and left cameras shed for seconds in 2 of 30 seeds of another show. It is a small gain from few failures, and the show is still at the edge.

## What gained nothing

In that show, a keyframe reached the source out of order, and its notice passed the source's queue. The output took the queued frames for a hole, and fetched all 14 from a link that was paced at 2 Mbps.

| Tried | Failed, of 100 |
| --- | --- |
| Neither | 6 |
| A link that is asked for a camera's frames gets that camera's pace | 8 |
| That, and a queued source's notices do not move its place | 7 |

Both mended the seed that had shown the cause, and broke others, since second copies then had room to crowd out first ones. Neither was kept.
