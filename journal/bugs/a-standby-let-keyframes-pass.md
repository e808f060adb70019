# A standby let keyframes pass

## Found by
`sim --explore --standbys`, in six of some 800 shows, and in two seeds that were already listed.

## Causes and fixes
We printed what the standby knew at each of its keyframes.

| Cause | Fix | Seeds that it cured |
| --- | --- | --- |
| A standby took over only while its own frames were being saved, which kept two sources from taking turns. So full disks cost the picture. | That bars only a source whose own spell on air is still unsaved. Each can then change once. | 120600048, 121400113 |
| A node took the longest pause of the last 2 s for the source's usual one, even if it was that node's own pause, restart or cut. It was then up to 500 ms slow to miss the source. | A frame says when it was sent. A pause between sendings counts at once, and any other only if it recurs. | 120600119, 121100068, 121100071, 5200054 |

Both went in together, and the last column is by the traces. Seeds 110600227 and 120600198 pass too, and were not traced.

A pause first counted as recurring only within 2 s. A network that flapped every 1.9 s then put a standby on air needlessly (seed 131100076), so it is now remembered for about 2 s more. With 10 s, seed 5200054 let its keyframe pass again.
That memory aged only as frames came, so a node that had paused for 4.7 s still knew a pause from before that, and took its own for a second one. In one drawn show, 11 of 30 seeds then let a keyframe pass, where none had. It now ages in a silence too, and none does (`AirWatch.APauseFromBeforeALongSilenceDoesNotRecurInIt`).

## Test
`standby-takes-over-while-disks-are-full`, `standby-takes-over-after-a-nodes-pause` and `AirWatch.APauseOfThePathIsUsualOnlyIfItRecurs`.

## A congested node's backlog
Of 170 shows, two let a keyframe pass before, and another one did afterwards (120600060). We guessed that a holder's queue made its pauses recur, and that was wrong.
The source had left that node, which still got its old frames, 290 ms late. So it said that it heard the source again, 25 ms after the last prompt holder had missed it, and one such word bars a takeover.

A standby now passes over a node that is over 60 ms slow to answer it, for 500 ms after a prompt node has missed the source. The prompt one shows that the standby's own link is not the slow one. `standby-takes-over-beside-a-congested-node` fails without that. None of seeds 120600000 to 120600119 fails now.

## What is left
| Seed, with `--buildings` | What the standby knew at its keyframe |
| --- | --- |
| 131400160 | One holder's queue had ended 30 ms before the source stalled. It still allowed for those pauses, and missed the source 18 ms after the keyframe. |
| 131400143 | One holder had died with the source, but had owed an answer for only 43 ms, and a receipt may take 60. |

Each costs one GOP. A shorter wait for either would put standbys on air needlessly.

## Cost
On a lossy path, the second long pause now looks like silence too, as the first always did. A change needs that at both holders, at a keyframe, and costs no picture.
