# A displaced source settled its successor's window

## Found by
Explorer seed 3132, with `--sites --standbys`.

## How it showed
A standby took over as all nodes died. A live output dropped the camera and added it again, and no gap named the standby's frames of the first subscription.

## Cause
The old source's backlog came first, and took the output past that window, which was then forgotten. The standby's frames seemed to be from before the only window left. Relays had no part in it.

## Fix
A window of a camera with a standby stays while a later source is known. If it has gone all the same, frames from before the time that the output has reached get a `missed` gap, whether they come or are a hole. A drop soon after a lapse ends with a gap of run 0.

## Test
`scenario.standby-takes-over-as-all-nodes-die`, and `CameraRelease.ASuccessorsFramesAreNamed…`.

## Cost
Such a gap can name frames from between two subscriptions.
