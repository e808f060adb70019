# A live output crossed into a new era too early or too late

## Found by
A model that explored simulated shows (seeds 4006874 and 3003748 with `--blackouts`).

## How it showed
- After a restart from old disks, an output handed over 23 frames 1.7 s after their capture.
- With a delay of 1.45 s, a B-frame's reference was called `slow_output` at a jump.
- Behind a very slow link, an output jumped between B-frames and their references.

## Cause
All three are in the one rule by which an output stays on the old time.

- It stayed only if the time jumped *forward*. Nodes that were cut off as they started had begun an era 0.3 s below it, and by that clock the old era's last frames were due 0.3 s late.
- While it stayed, it slept until its next tick on the old time. The new era's first frame fell due up to a period before that.
- It took a frame for one of the new era if its instant was past the jump. The old time of an output that hears late passes that number too.

## Fix
It stays through a jump of either sign, and wakes when the new era's first instant is due. A frame's era is read from its instant's last bits.

## Test
`live-output-meets-an-era-below-its-time.toml`, `reference-falls-due-just-as-an-era-takes-over.toml` and `old-time-passes-the-jump-inside-a-bundle.toml`.

## What was tried
The third was blamed on the clock, which was unsure by seconds, stepping between two frames. A trace showed no step before the jump: the output had heard of it 9 ms before its old time reached the same number.

## Cost
After a jump back, a live output waits for as long as the jump.
