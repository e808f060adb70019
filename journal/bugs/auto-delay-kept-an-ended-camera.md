# An automatic delay never came down after its slowest camera had ended

## Found by

A model that tested the libraries and the gateway.

## How it showed

A camera that buffered 600 ms closed, and the output kept its name. A minute later the delay had not moved.

## Cause

A camera's ages were forgotten only in seconds that had a frame.

## Fix

While no agent has the camera, each second without a frame forgets one second.

## Test

`ChangingCameras.AnAutomaticDelayComesDownOnceItsSlowestHasEnded`.

## What was tried

Forgetting in every empty second was rejected, since a slide has a frame only now and then.

## Cost

A slow camera that returns after more than 12 s is late until the delay has risen again.
