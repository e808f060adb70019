# Pictures at the edges of a long still are misplaced or withheld

## Found by
A model that tested the fixes of stills.

## How it showed
With B-frames, up to four pictures before a still of 11 s shared one timecode, in five stills of eight. A lone picture between two stills of 10 s was saved 8 s late and `unsynced`, so live outputs lacked it and the rest of its GOP.

## Cause
After 8 s of silence `ingest` ends its run, and flushes what it holds. For the first bug that is half a bundle, whose B-frames are still in the encoder. For the second, the flush also makes the smoother forget its last time, which it needs to place a lone picture. That was only read, and does not explain all 8 s.

## What was tried
For the first bug, [keeping half a bundle back](b-frames-before-a-long-still-are-out-of-order.md) cured the order, but left pictures unsaved for as long as the still lasted. No fix of the second has been attempted.

## Test
`b_frames_before_a_long_still_are_out_of_order` and `lone_picture_between_long_stills_breaks_its_gop`, in `tests/known_issues`. Both are still open.
