# A replay lost the frame at its very start

## Found by

A model that tested the clients.

## How it showed

About one replay in ten that began at a keyframe's own instant got that frame as `slow_output`, and the rest of its GOP as `awaiting_keyframe`. Healthy cameras were often marked `late` in a recorder's first group.

## Cause

A store first sends the frame before the start. While only that was in hand it looked like a backlog that the output had gone past, and such entries are swept out by groups 1 µs apart. The first of those sealed the start itself.

## Fix

Nothing is swept before a start that is still ahead. Those entries no longer count against the fetch limit, so they need no sweep.

## Test

`CompleteOutput.StartsWithTheFrameWhoseInstantItIsGiven`, on a link slow enough to deliver the frames one at a time.

## What was tried

A shorter step would not do: the start is only 1 ns ahead.

## Cost

None.
