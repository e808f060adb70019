# A slow lock was an output that changed era early

## Found by
`sim --explore`, seed 9108677. It was listed as a clock that locks over 2 s after the nodes return from a minute's absence.

## Cause
No clock was slow. We printed each stamp, and the agents had placed every frame. The outputs' own clocks had lapsed, so they entered the new conductor's branch at once, 2 s before the agents did.

## Fix
be0e9dec had mended that for distant outputs. With smaller cameras, this show fails 24 of 24 seeds at 8c57bc14 and none now. Taking that commit's one line in the clock out again fails both seeds that we tried.

## Test
`outputs-return-after-a-minute-alone`.
