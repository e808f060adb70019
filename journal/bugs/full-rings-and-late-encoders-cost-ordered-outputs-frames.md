# Full rings and late encoders cost an ordered output frames

## Found by

Models that explored simulated shows, and tested the clients.

## How it showed

`backlog_is_late_after_a_break`, `backlog_outgrows_full_rings` and `camera_that_opens_late_is_called_late`: a complete output calls saved frames `late`.

## Cause

With full disks and a silent machine, each second of waiting overwrites a second of the other cameras. Going on makes the silent machine's frames late, since instants only rise.
An encoder that has yet to open its camera has told nobody anything, so waiting for it means waiting for ever on each idle camera.

## Fix

None is possible with ordered groups and bounded memory. Each case has a twin in which waiting is wrong: a dead machine, and an encoder that has ended. `record` is not ordered, and has those frames.

## Test

`SilenceTwinsOnFullDisks` shows equal listings for the dead and the cut-off machine, that the other camera loses nothing in either, and that each late frame is named once. `SilenceTwins.AnEncoderThatHasEnded…` shows the other pair.

`HeldOutput.FinishFailsForABacklog…` shows that `finish` fails in either case. The first show had failed only by a mistake of the checker, which took a spool's frames for saved when their agent restarted, though it was still cut off.

## What was tried

A backlog waits in its spool while the ring's oldest segment is held, even once live frames are overwriting held ones. We let it take segments then, as repair may. That moved the ring's edge on faster, and hurried the output more:
`late` frames went from 982 to 1,438 and from 1,064 to 1,554 in two seeds of the first show, and did not change in two others. It was taken out.

## Cost

None.
