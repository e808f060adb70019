# A clip that began in a pause of over 2 s lost the rest of that GOP

## Found by
A model that tested the clients.

## How it showed
A screen capture sent nothing for 4 s in the middle of a GOP. A clip from 3 s into that lacked 55 of the 110 pictures after it, and called them `undecodable`.

## Cause
The frames back to the keyframe were dropped on the guess that a camera which is silent for 2 s has stopped.

## Fix
They are dropped only when a later run comes. After 2 s they just stop holding a recording's cursor back.
A replay made the same guess. It now holds them until the camera's next frame (`LeadIns`), and does not wait out the part of the pause that is before its start.

## Test
`CameraFileWriter.AClipKeepsTheLeadInOfACameraThatShowsAStill` and `LeadIns.AreKeptForAStillAndDroppedForARunThatStopped`.

## What was tried
Letting them hold the cursor would pin a recording to its start for as long as a camera stayed off.

## Cost
A GOP in memory for each camera that had stopped.
