# `finish` misjudged whether a recording had outlasted the cameras

## Found by

A model that tested the operator's tools, and one that tested the fixes to `finish`.

## How it showed

It said safe in three ways while a recording lacked the show's end. A library's recorder that the show file expects was stopped in mid-show. A gateway was told to stop 5 s before the cameras. A gateway was stopped in mid-show, and the only camera still listed had died before that.

## Cause

Any listed output of the task's name counted as running it. A gateway was judged by its goodbye, which comes seconds after it has cut its recordings short, and only against the cameras that were still listed.

## Fix

Logbooks keep the time of the last frame of any camera. A recorder, or a gateway from when it was told to stop, must have outlasted that.

## Test

`Finish.WaitsForARecorderOfTheShowFileThatWasStoppedBeforeTheCameras`, `StoppedGateway.OrIfItWasStillStoppingWhenTheCamerasEnded` and `EvenIfTheOnlyCameraThatIsStillListedHadDiedBefore`.

## What was tried

The time at which bytes last flowed was dropped on paper, since it is up to 2 s late. Two forms of the last test passed without the fix, because the ended cameras were still listed.

## Cost

One appended field in the logbook. A gateway that is stopped up to 2 s before the cameras is awaited, though its recordings run that much longer.
