# A live camera began before its backlog had come

## Found by

`output-starts-behind-a-queue.toml`, once an unrelated write at the nodes had shifted its timing.

## How it showed

A new output behind a queue of 80 ms released a camera's keyframe, and then lost the next frame and its GOP as `slow_output`. Other seeds of that scenario did the same, 5 of 500.

## Cause

A start is put off until its backlog is well ahead, or the stores keep up. Stores that answered promptly passed for keeping up, though another had told of frames that were about to fall due and had not come.

## Fix

A camera does not begin while such frames are on offer and it has less than 90 ms in hand.

## Test

That scenario, with its own seed. 2 of 500 other seeds still fail.

## What was tried

Nothing else.

## Cost

A camera on a cold link can begin a few steps of 50 ms later.
