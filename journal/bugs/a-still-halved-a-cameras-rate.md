# A long still halved the rate of a camera with B-frames

## Found by
A model that tested the fix for [silent stills](a-silent-still-cost-the-rest-of-its-gop.md).

## How it showed
After 12 s of silence, a camera of 30 fps was taken for one of 15. It was off air for 7 s, and its recording had three files.

## Cause
Silence threw away all that was known of the timeline. The encoder then gave out the B-frames that it had held, which are two periods apart. The step to the next picture passed for a jump, so the rate had to be settled from those.

## Fix
Silence ends the run, but a run that goes on from it keeps the timeline.

## Test
`test_a_still_keeps_the_rate_of_a_camera_with_b_frames`.

## What was tried
The step could be told from a jump by the arrivals before the still. That would save no live picture, since those that the encoder held are late either way.

## Cost
None.
