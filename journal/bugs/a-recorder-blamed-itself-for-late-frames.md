# A healthy recorder blamed itself for frames that came 3 s late

## Found by

The simulator, as a model explored edges with it.

## How it showed

An agent died in a cut, and its kernel delivered the last frames after the next agent had called. The recorder had gone on, and called them `slow_output`.

## Cause

For a recorder, a frame counted as in time if it reached a store within 4.5 s.

## Fix

That is now 1.5 s, as for the slowest live output. A frame that its agent has yet to save is not called `expired` for one early copy either.

## Test

The scenarios `dead-agents-last-frames-trail-its-successor` and `backlog-floods-the-only-ring`.

## What was tried

The shorter time alone did not mend the second scenario: that frame did reach one store at once, and a backlog overwrote it there.

## Cost

A slow encoder's frames are `late` at a recorder that is cut off for good, as they are at a live output.
