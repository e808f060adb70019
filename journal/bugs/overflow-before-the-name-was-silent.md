# An agent that started cut off dropped frames with no gap and no count

## Found by

A model that tested saving.

## How it showed

With `backlog_mb = 32`, 690 of 2,160 frames were dropped. No gap named them, status counted none, and `finish()` said yes.

## Cause

Frames that wait for the camera's name have no numbers, and a gap names numbers. The run then began at 0.

## Fix

The encoder's session counts what it sheds and the spool does not have. Those frames take the run's first numbers, and the stores are told that they were dropped. They count in status at once, as do frames that are given up because a spare has the name.

## Test

`SpoolTest.WhatOverflowsBeforeTheCameraHasItsNameIsNamedAndCounted` and `IntakeTest.FramesThatThereIsNoRoomForAreNumberedEvenIfNoneIsLeft`.

## What was tried

Keeping a header for each dropped frame was weighed, and grows without bound in a long cut.

## Cost

A run's first frame may have a number above 0.
