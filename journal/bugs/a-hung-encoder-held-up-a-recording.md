# One hung encoder stopped the recording of every other camera

## Found by
A model that tested the changes to time and to the media commands.

## How it showed
An encoder on standard input hung. 25 s later Ctrl-C failed, and a healthy camera's file had 7.7 s of 33.

## Cause
An earlier fix keeps a run open through a still picture. A complete output cannot pass an open run's last frame, so it waited until the history was nearly used up.

## Fix
An output that keeps unaligned frames goes on after 10 s, if the camera's agent is alive and has nothing left to save. Frames that come after all are still given to it.

## Test
`OwedFrames.AHungEncoderHoldsUpNoRecordingOfOtherCameras`.

## What was tried
Ending the run again would bring back the loss of a GOP after each still.

## Cost
None for `record`. Other complete outputs still wait.
