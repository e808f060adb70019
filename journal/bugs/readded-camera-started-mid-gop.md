# A camera that was added straight back started without a keyframe

## Found by

A model that tested the libraries and the gateway.

## How it showed

An output dropped a camera, and added it again on seeing `dropped`. Its new decoder began in the middle of a GOP.

## Cause

Only a frame that was passed over marked the GOP as broken, and none had been. An instant picture winds back only once the old subscription is settled, which also waited for the next frame's time.

## Fix

The drop itself marks the GOP as broken. With `instant_picture`, the old subscription is settled as soon as the next frame is in hand and lies beyond it. No lead-in is given before the `added` group.

## Test

`ChangingCameras.OneThatIsAddedStraightBackStartsFromAKeyframe`.

## What was tried

Holding the addition back until the old subscription had settled was rejected: a slow or absent camera would wait for seconds.

## Cost

If the next frame is not in hand at the drop, the camera starts at its next keyframe, with no instant picture.
