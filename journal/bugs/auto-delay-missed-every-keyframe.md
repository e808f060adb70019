# An automatic delay missed every keyframe

## Found by

A model that tested the libraries and the gateway.

## How it showed

Frames left their encoder after 20 ms, and a keyframe every 2 s after 250 ms. The camera never had a picture.

## Cause

The delay followed the lower quartile of each second's worst age, so whatever was rarer than that counted as a stall.

## Fix

It also covers the lower quartile of the last six keyframes' ages, once there are two.

## Test

`SteadyAge.LeavesRoomForRareKeyframesThatAreAlwaysSlow`, and `LeavesOutAKeyframeThatWasInAStall` for the opposite mistake.

## What was tried

A higher quantile of all frames was rejected. It would follow stalls, and still miss a longer GOP.

## Cost

Such a camera has a picture only once the delay has slewed that far.
