# With open GOPs, a clip from just before a keyframe lacked its first pictures

## Found by
A model that tested the clients.

## How it showed
HEVC clips that began one or two pictures before a keyframe listed those as `undecodable`.

## Cause
A store starts a reader at the last keyframe whose bundle begins before the start. The rest of that bundle is shown before the keyframe, and needs the GOP before.

## Fix
A store passes over a keyframe whose bundle may hold the start.

## Test
`LogIndex.ATimeAmongAnOpenGopsLeadingFramesNeedsTheKeyframeBefore`.

## What was tried
Nothing else.

## Cost
A reader that starts there gets one more GOP to decode.
