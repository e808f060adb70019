# A publisher that was idle through its agent's restart lost its next GOP

## Found by

A model that tested the clients.

## How it showed

The agent was restarted between two takes. Six seconds later `send` refused the first keyframe, and so 120 of 240 frames.

## Cause

The library works only inside its own calls, so it learned of the dead link in the call that needed it. It then waited 100 ms before it tried again.

## Fix

The 100 ms count from the last attempt, not from the failure. `send` first hears what has happened, and connects at once if it may.

## Test

`PublisherTest.OneThatWasIdleWhileItsAgentRestartedLosesNothing`.

## What was tried

Nothing else.

## Cost

One more poll of the socket for each frame.
