# Frames from after the first 75 s of a cut are unsynced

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

We then thought that no method could pass 107 s, since a rate may change by 100 ppm a minute. That was wrong. By that measure 75 s of coasting would not hold either. Coasting rests on the rate staying within 5 ppm.

## Fix
Under that same assumption, the line between the fixes on both sides is off by at most 2.5 ppm times the cut's length, which is 1.5 ms in 10 minutes. The handovers in between are added. The closing fix must fall where coasting predicted, so it tests the assumption too.

No store has seen the frames of a cut, so the agent stamps them again. They are numbered and spooled at once with provisional times, and nothing waits in memory but each one's machine time. They are held back only while no store is in reach,
and then until the clock has locked and a view has come, for at most 5 s if probes get no answers. The view keeps its beats for 11 minutes.

| Option | Verdict |
| --- | --- |
| Coast for longer, and stamp once | It is far simpler, but nothing would test the assumption, and every other clock would carry each handover's allowance for as long. |
| Keep machine times in the spool | Of no use, since the clock's fixes die with the agent. |
| Send the new headers, and leave the spool | After a crash the next agent would send the old ones, and two stores could disagree about one frame. |
| Spool the frames again | It doubles the disk's traffic just as the backlog is read. |
| Write header-only corrections first (kept) | They stay until the spool has no other entry, since an entry that was acknowledged is still found while its segment lasts. |

| Cut | Frames of two cameras that were stamped again | Still `unsynced` |
| --- | --- | --- |
| 80 s | 583 | 0 |
| 110 s | 4,174 | 0 |
| 300 s | 26,974 | 0 |
| 590 s | 61,774 | 0 |
| 700 s | 752 | 74,219 |

The first version also held the frames of a clock that had never locked, for the 15 s in which a lock is expected. Exploring found distant machines that saved nothing for that long after a 3 s outage, and then died. Frames are now held only if there has been a fix.

It also took every provisional instant to err early, and never lowered a bundle's time. After quick restarts of all nodes one can err late. The header was then malformed, every store closed the link at it, and that machine saved no more. That hit 2 of 120 seeds of one such show, and now none.

## What remains
Past 10 minutes, a steady crystal and one that wandered and came back give the same two fixes. Those frames stay `unsynced`, and `record` has them. So do those of a cut in which the era changed, or the agent was restarted.

## Test
`LongCut.*`, which also covers a change of conductor, a crystal that wanders, and a crash after the return.
