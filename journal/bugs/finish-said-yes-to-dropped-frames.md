# `fa_finish` said yes though the agent had dropped frames

## Found by

A model that tested the clients.

## How it showed

A new encoder opened a camera a few seconds before the old one closed it. Every `send` returned true, and so did `finish`, though 210 to 240 of its 450 frames were on no node.

## Cause

The agent says nothing of a frame that it does not take. The library remembered only the last tag that it had sent, so the answer to a later frame stood for all earlier ones.

## Fix

The library counts each camera's frames that are owed an answer. The agent takes frames in order, so a count that is left over when the last tag is answered means a loss. Frames of an open GOP that are shown before a run's first keyframe are owed none. `finish` also no longer waits out its timeout for a refused camera.

## Test

`PublisherTest.ALaterFrameThatIsSavedDoesNotHideThoseThatTheAgentDropped` and `FinishDoesNotWaitForTheFramesOfARefusedCamera`. `WhatIsShownBeforeTheFirstKeyframeIsNoLoss` guards the exception.

## What was tried

Two ways were weighed and not built. A new message for dropped frames would make libraries that are already linked into encoders hang up. Having `send` refuse while the camera is `refused` would cost up to a GOP more, since that state is 200 ms stale.

## Cost

None.
