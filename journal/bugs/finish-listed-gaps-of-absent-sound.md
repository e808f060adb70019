# `finish` listed gaps for sound that never existed

## Found by

A model that tested the operator's tools.

## How it showed

A whole recording was stopped within 75 s of another machine's death, and `finish` listed eight `late` gaps for each camera.

## Cause

`record` asks for every track that a camera might have, and a closing output covers each unknown camera with a gap while any machine is silent.

## Fix

An output that knows its end gives no such gap for a camera that has never had a run. `record` already fails if it may lack a camera.

## Test

`Successor.ARecordingThatEndsAsAMachineIsSilentNamesNoTrackThatNeverExisted`.

## What was tried

Dropping those tracks before the close would not do: a dropped camera is still owed that gap.

## Cost

None.
