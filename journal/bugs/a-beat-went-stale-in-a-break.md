# A beat went stale while its cameras were away

## Found by
`sim --explore --paths`, seed 110500355, and then a scenario that was written from its cause.

## How it showed
Genlocked cameras came back from a break, and their exposures split for up to 7 s. It takes no fault: only a break, and a conductor's crystal that warms meanwhile.

## Cause
A beat runs on at its last rate while nobody reports to it. In that seed the cameras had left before the rate was measured, and the ticks were 2.6 ms off a minute later. A settled beat gets as far off in minutes.
A first beat is waited for, and reaches back. But these cameras had a beat, so they did not wait, and the conductor then took 4 to 6 s to trust their rate and gave 2 s of notice.

## Fix
A genlocked beat whose cameras have gone is announced as **dormant**, with the usual 80 s of notice, or 2 s if it never settled. Its cameras' return calls that off. Once it is dormant:

- A take's first frames wait, as for a first beat. If the ticks have left the cameras, the correction reaches back 6 s.
- Its ticks draw no other beat's, since those frames have not waited. They still go to a tick that is near.
- It follows a beat that stayed awake, even a younger one. As the leader it moved at 300 ms of notice, where its follower needs 2 s.

No message changed: dormant is a `Sharing` that is both free-running and sure, and an earlier release reads the first half.

| Of 30 seeds, with a drift that changes by 13 to 22 ppm | Split before | Wait and reach back | And an awake beat leads |
| --- | --- | --- | --- |
| One rate, away for 320 s | 5 | 0 | not run |
| 50 and 60 fps, both away for 160 s | 26 | 0 | 0 |
| Only the older beat's cameras | 30 | 2 | 0 |
| Only the younger's | 30 | 1 | 0 |

One of those last three had another cause: the change of sharing fell between two ticks of one exposure. It is now put between exposures, as changes of a beat are.

## What was tried
| Way | Result |
| --- | --- |
| Mark the beat as unsettled, wait, and reach back | Built. It cured one rate, but not the seed. The stale ticks had drawn a running family's 0.7 ms aside, whose frames were gone when the correction reached back. |
| Delete an idle beat | On paper: a machine that returns from a long cut stamps its backlog again, and needs the old ticks for that. |
| Wait only if the camera is off its tick | On paper: behind a lopsided path, a camera seems on its tick when it is not, and then one waits and another does not. |

## Test
`two-rates-return-from-a-break`, `older-rate-returns-from-a-break` and `beat-is-left-before-it-settles`.

## Cost
After a break of 88 s, an output with a short delay loses the first GOP of those cameras, as it does in a day's first take. The checker excuses that wait, and only that long. Shows with no genlock pay nothing.
In a shorter break the beat can still drift: 1 ms takes 11 ppm.
