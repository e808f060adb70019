# Pictures before a camera's first keyframe were not saved

## Found by

A model that tested the libraries.

## How it showed

A camera that began half a second before a keyframe had no saved picture before number 30. The same befell the rest of a GOP after each restart of an agent.

## Cause

A live run must begin at a keyframe, so the library and the agent both dropped what came before.

## Fix

The library sends them, and the agent saves them in an off-air run of their own, as it did after a lost packet. The timeline and its anchors go on into the live run, which still begins at the keyframe.
Frames of an open GOP that follow the first keyframe and are shown before it are still left out, and `send` says so.

## Test

`IntakeTest.ALiveRunStartsAtAKeyframeAndEarlierFramesAreSavedOffAir`.

## Cost

Such a start has two more runs. `send` is now true for those frames, so it no longer tells a program that a keyframe is wanted.
