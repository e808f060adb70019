# A take that began after all nodes had restarted lacked its start

## Found by
A model that tested the clients.

## How it showed
`record` was started a few seconds after the nodes, and before the camera's next keyframe. It called the saved pictures up to that keyframe `undecodable`. A clip had them.

## Cause
An earlier era's frames get gaps, since they may be inside the subscription, and the recorder keeps them. That ended the lead-in, so the new era's frames from before the start were given in no way at all.

## Fix
A frame from before the start that follows a kept one is kept too, in an `awaiting_keyframe` gap.

## Test
`CameraRelease.ALeadInThatBeganInAnEarlierEraIsKeptWhole`.

## What was tried
Nothing else. Putting them in `to_decode` [was rejected before](an-unsynced-frame-ended-a-lead-in.md).

## Cost
Such an output's first group names up to a GOP of frames from before its start. `gaps.csv` still lists the earlier era's as `unsynced`.
