# A replay lost a late camera's first GOP

## Found by

The multiview's browser test, which failed one time in six on a loaded machine.

## How it showed

With late cameras, and a node that stalled as a replay began, 5 of 240 replays said `awaiting_keyframe` from their first or second frame.

## Cause

The frames that lead up to the start were still arriving, and the stall left a hole among them. They are not owed, so the walk passed the hole, and sealed the start before the agent had sent them elsewhere.

## Fix

While the agent is alive, a complete output waits at a hole in its lead-in as at any other, unless a keyframe follows it before the start.

## Test

`CompleteOutput.KeepsALateCamerasFirstGopWhileANodeStalls`: 2 of its 240 starts fail without the fix.

## What was tried

Waiting for more stores to say what they have did not cure it, since no store that answered had those frames yet. Waiting whatever the agent's state was dropped: after a show, nobody could rule out a hole before an expired keyframe.

## Cost

A start whose keyframe is out of reach asks every member first, which takes 10 s if one is absent.
