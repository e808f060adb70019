# A last group missed a camera that was not yet open

## Found by

A model that tested what a review suspected.

## How it showed

An encoder held 2 s of frames, and opened its camera just after a live output had closed. Those frames were saved, and in no gap.

## Cause

The last group had a gap of run 0 only for a camera that was open, or whose machine was silent. Nothing shows an encoder that has yet to open its camera.

## Fix

Each camera that has no frame up to the close gets that gap. Status does not count it as a loss.

## Test

`CutOffMachine.TheLastGroupCoversAnEncoderThatHasYetToOpenItsCamera`. Two tests that closed an output on an idle camera now expect the gap, or close it during a take.

## What was tried

Waiting 4.5 s, as a drop does, would hold up every close.

## Cost

A live output's last group has one more gap for each idle camera.
