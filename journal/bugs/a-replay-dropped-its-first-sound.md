# A replay of sound alone lacked its first 0.7 s

## Found by
A model that tested the clients.

## How it showed
`serve commentary --start T` began at T + 0.71 s, and exited with 0.

## Cause
Sound was discarded while the stream waited to see whether its camera had a picture. That suits a live stream, but a replay keeps its opening.

## Fix
A replay holds that sound, and plays it once the wait is over or the replay ends.

## Test
`TsBatcher.AReplayOfSoundAloneHasItsFirstFrames`.

## What was tried
Announcing the sound at once would give readers a table without the picture, and they learn tracks only at the start.

## Cost
None.
