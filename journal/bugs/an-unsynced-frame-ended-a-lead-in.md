# An unsynced frame just before a clip cost it a GOP

## Found by
A model that tested the fix for [silent stills](outputs-waited-for-a-keyframe-after-a-still.md).

## How it showed
With B-frames, a clip or a take that began 1 s after a long still lacked everything up to the next keyframe.

## Cause
The pictures that the encoder had held were `unsynced`. Each might have been captured 2.1 s after its guess, and so inside the clip. It got a gap, which ended the lead-in.

## Fix
For an output that keeps unaligned frames, such a frame is no later than the next aligned one of its run.

## Test
`test_a_clip_just_after_a_still_decodes_through_the_pictures_that_the_encoder_held`.

## What was tried
Giving the rest of the lead-in regardless would put frames in `to_decode` without their references.

## Cost
None.
