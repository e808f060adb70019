# `send` accepted frames that the agent leaves out

## Found by

A model that tested the libraries and the gateway.

## How it showed

`send` was true for 180 frames and `finish` was true, but 178 were saved.

## Cause

The library knew that B-frames from before a run's first keyframe are left out, and did not say so.

## Fix

`send` is false for them.

## Test

`PublisherTest.WhatIsShownBeforeTheFirstKeyframeIsRefusedAndIsNoLoss`.

## Cost

None.
