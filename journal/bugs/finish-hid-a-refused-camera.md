# `finish` reported no gap for a camera that a recorder's key did not cover

## Found by
A model that tested the operator's tools.

## How it showed
The take lacked a whole camera. Status and `check` named it, and `finish` said "No output reports a gap".

## Cause
A refused camera makes neither gaps nor holes.

## Fix
`finish` lists such cameras.

## Test
`Finish.NamesACameraThatARecordersKeyDoesNotCover`.

## What was tried
Nothing else.

## Cost
It lists them only while that recorder runs.
