# Frames from after the first 75 s of a cut are unsynced

This bug is open.

## Found by
Models that tested recorders.

## How it showed
A machine was cut off for 80 s. All of its frames were saved, but a recorder got `unsynced` gaps for the last 5 s.

## Cause
A clock coasts for 75 s. A frame is stamped as it arrives and never changes, so what the clock learns after the cut comes too late.

## What was tried
We held frames as drafts while the clock had lapsed, and stamped them once it had locked again. It reaches back about 15 s from its first answers.

| Cut | `unsynced` frames of two cameras | With the frames held |
| --- | --- | --- |
| 80 s | 608 | 0 |
| 95 s | 2,396 | 506 |
| 110 s | 4,196 | 2,508 |

That only moves the limit to 90 s, and it was not kept. Frames would wait in memory, unnumbered, in every other lapse of the clock too. An agent cannot tell a cut from full disks with no conductor, where waiting would delay the picture's return.

No method removes the limit. A rate may change by 100 ppm a minute, so a clock can stray by 0.83 × (T / 2)² µs in the middle of a cut of T seconds, and still meet both ends. That passes 2.4 ms at 107 s.
Going further would rest on the rate holding steady, and would need the allowances for handovers to last as long.

## Test
`tests/known_issues/long_cut_unsyncs_good_frames.py`.
