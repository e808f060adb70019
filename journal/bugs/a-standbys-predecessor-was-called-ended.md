# The source before a standby was called ended

**Found by** reading, where standbys met [the fix for displaced runs](a-displaced-run-was-called-ended.md).

**How it showed.** Live outputs called the rest of a displaced run `source_ended`, though its frames were saved. The checker had an excuse for that.

**Cause.** An output names that rest as it turns to the successor. `late` is true of it if the name passed after a long silence, as to a spare. A standby takes the name within a GOP, so the first source's next frames may still come in time.

| Reason for the rest | Outcome |
| --- | --- |
| `source_ended` | False whenever the frames exist |
| `late` | False in 8 of 150 explored shows with standbys |
| `late` until the successor's start and then `superseded`, for every camera | Not built. A closed range is counted in status, so each restart of an agent would count frames that never existed. |
| The same, only where a store says that the camera has a standby | True in all 150, with no excuse |

**Fix.** The last. A displaced run that the output never saw is `missed`, since nothing tells which of its frames overlap.

**Test.** `CameraRelease.WhatASourceCapturesOnceItsStandbyIsOnAirIsSuperseded`, and the scenario `camera-is-added-as-a-displaced-backlog-comes`.

**Cost.** A byte in `Presence`. If the first source died, the pictures until the takeover are counted as `late`, though they were never captured.
