# Times from a stream or a reference were misread

A model found these by checking `--time-from` and the reference against the standards, and against what stock programs send. No real device was used. The last was found while mending the fourth.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A drop-frame camera was in groups as "aligned", 134 ms from the others | Its timecode was read as if counted from midnight. Drop-frame strays by up to 60 ms within ten minutes and 86 ms in a day, from whenever its generator was set. | `--daily-jam` states that time. Without it the bound grows by 150 ms, so the frames are `assumed`. | `TimeFrom.ADropFrameTimecodeJoinsGroupsOnlyByTheTimeAtWhichItWasSet` |
| GStreamer's timecodes went off air at midnight | The standard says that a unit which is left out has not changed. GStreamer leaves out those that are zero. | The reader gives both readings, and the one that follows from the pictures before is taken. | `SeiTimes.UnitsThatAreLeftOutMayBeUnchangedOrZeroThroughMidnight` |
| 180 of 300 pictures were live beside another RTP source | A port kept one sender report, whoever had sent it. | Each source keeps its own. | `RtpTie.AnotherSourcesReportTakesNothingFromThisOne` |
| A step of 8 ms in the sender reports cost a second of pictures | The smoother took it for late stamps, and held 36 frames to see them catch up. | Stamps are smoothed on the RTP timeline, and the reports' steps are added afterwards. | `TimeFrom.SenderReportsThatStepWithinTheClocksErrorHoldNoPictureBack` |
| An ntpd in orphan mode passed for a locked reference | Its two names for its own crystal were not known. | They are. | `Ntp.AnOrphanedServerHasNoOutsideSource` |
| An encoder that asked for the time at a machine's second address ignored the answer | A socket on 0.0.0.0 replied from the address that the kernel chose. | It replies from the one that was asked. | `Datagrams.APublicServiceAnswersFromTheAddressThatWasAsked` |
| A bound stayed at 1 ms, 11 s after the last SEI time | The smoother gives out only its own error, so the timeline's drift was dropped. | It is put back afterwards. | `TimeFrom.APicturesBoundGrowsWithTheTimeSinceItsStreamLastGaveOne` |

## What was weighed

**For the missing units, the reading nearest to the present** looks simpler. But an encoder that follows the standard, and is 700 ms away, would be a whole second wrong at 23:59:59, where the zeros are nearer. The present decides only for a stream's first label, and only if that states its seconds.

**The jam cannot be measured.** A timecode that is 100 ms early looks just like an encoder that is 100 ms slower. Assuming midnight and saying so in the manual would have left a silent wrong answer.

**MISB's "lock unknown"** is the same bit as a lost lock, so it first counted as unlocked, and an encoder that always sets it was never on air. Its history tells the two apart: a stream that has never stated a lock is now `assumed`, and one that has is `unsynced` while the bit is set. Neither joins a group.

## Cost

One option. A drop-frame camera joins no group until it is given. There is no new timer, and one named duration.
