# Three wrong reasons around a standby's takeover

| Seed | Gap | Cause | Fix |
| --- | --- | --- | --- |
| 120600160 | `superseded` for late frames | Two sources took turns on full uplinks. The output counted the displaced run's frames from its latest instant, which the source before had pushed 2.5 s past that run's own. | It counts from the run's own last entry. |
| 110600070, 97600249 | `missed` for frames that were overdue | The successor was unsynced, so its guessed start was early, and all frames after that were taken to be still on their way. | Those that are due are judged like any others. |
| 121100060 | `late` for a keyframe that was saved in time | The standby had just come back from a cut, and sent its first frame to unusual nodes. An output asks every member when it has a hole that no store offers, but did not see one at a new run's start. | It does, and gets the frame. |

The rest of the second gap runs to the end of the run, and was named before those frames were due. The checker asked for `late` there, which no output can know. It now asks for it only in a gap that came after the frame was due, or that has an end.

## Test
The scenarios `two-sources-take-turns-on-full-uplinks` and `unsynced-standby-displaces-a-stalled-source`, and `Hand.SeesAHoleAtTheStartOfANewRun`.
