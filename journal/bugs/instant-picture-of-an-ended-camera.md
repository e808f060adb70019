# A live output was given an instant picture of a camera that had ended

## Found by

A model that tested the libraries and the gateway.

## How it showed

A camera had ended 15 s before. A live output got its last GOP in `to_decode`, and the router took it for a camera with pictures.

## Cause

Any frames since the last keyframe counted as a lead-in, whether or not they led to anything.

## Fix

A live output leaves out the lead-in of a run that ended before the subscription, or whose agent is gone and whose last frame is over 1.5 s before it.

## Test

`ChangingCameras.OneThatHasEndedOrDiedGivesALiveOutputNoInstantPicture`.

## What was tried

A limit on age alone was rejected. A slide or a still picture needs a keyframe that is many seconds old.

## Cost

An encoder that hangs with its run open still gives its old pictures, since it cannot be told from a still.
