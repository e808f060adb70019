# A small step in a slow camera's phase gave wrong times that passed as aligned

## Found by
A model that reviewed the fixes to `ingest`.

## How it showed
At 4 fps, a step of 10 ms gave 16 frames that were up to 9.7 ms wrong. At 0.5 fps, one of 50 ms gave 16 that were up to 47 ms wrong.

## Cause
Late stamps are held until one is on time again, and each period is allowed one part in 700 of slack. With long periods, that slack added up to the step before 36 frames had proved a new phase. The held frames then passed for late ones.

## Fix
When the stamps catch up, the held frames are also timed backwards from the last. If that puts the first over 3 ms later, and most stamps keep to those times, it was a step and they are used. If they do not, the frames on which the two timings disagree are doubted.

## Test
`Retimer.NorDoesTheSlackOfItsPeriod`. In a throwaway simulation of 50,000 frames with 300 steps, wrong times fell from 739 to 24 at 4 fps, and from 2,287 to 39 at 1 fps. At 60 fps nothing changed.

## What was tried
Capping the slack of all held frames at 1 ms. A camera of 4 fps that really runs one part in 1,000 slow then had 690 wrong times on a busy machine, where it had none. One of 0.5 fps that runs fast had a third of its frames doubted.

Still open: at 4 fps or less, a machine that stamps dozens of frames in a row 2 to 14 ms late gets wrong times, since the slack cannot be told from the lateness.

## Cost
A slow camera on a busy machine has more `unsynced` frames: in that simulation, 0.3% at 4 fps, or 1.4% if it runs slow, where it had 0.03%. Frames are held no longer than before.
