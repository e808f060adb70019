# A clip and the recording gave a free-running camera's picture different timecodes

## Found by
A model that tested the media commands.

## How it showed
At 200 ppm of drift, 4 of 89 clips were one frame above the recording throughout.

## Cause
A camera kept its tick until it was 0.5 ms past the boundary. That is memory, and a process that began within that margin lacked it. `serve` used the same choice.

## Fix
The choice starts afresh at each keyframe. Every file and stream begins at one, so all agree.

## Test
`SlotPicker.AgreesWithOneThatBeganAtALaterKeyframe`.

## What was tried
With no margin at all, jitter would move the camera at every other frame. The agent could decide once for all, but an entry has no field for it.

## Cost
While its jitter straddles the boundary, a free-running camera may slip back and forth at keyframes, where it slipped once.

## A second cause
On a busy machine, one clip in 445 still differed, and that run was not kept. Reading showed one way for that: an `unsynced` frame has no tick, so a file that began with one counted from its capture, while the recording counted from its last tick. Such a file now takes a tick from the view's beat.
