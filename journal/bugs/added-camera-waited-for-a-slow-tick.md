# A new camera waited for the tick of a slow one

## Found by

A model that tested the libraries and the gateway.

## How it showed

A live output had a scoreboard with a picture every 5 s. A camera that it added began up to 5 s later.

## Cause

The start was rounded up to a tick of the fastest camera that the output already had.

## Fix

Where that is slower than 20 fps, the start takes the default rate's tick, as empty groups do.

## Test

`ChangingCameras.ANewOneDoesNotWaitForTheTickOfASlowOne`.

## What was tried

Nothing else. Putting a start off had the same mistake.

## Cost

None.
