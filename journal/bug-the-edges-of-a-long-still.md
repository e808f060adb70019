# Pictures at the edges of a long still are misplaced or withheld

## Found by
A model that tested the fixes of stills.

## How it showed
With B-frames, up to four pictures before a still of 11 s shared one timecode, in five stills of eight. A lone picture between two stills of 10 s was saved 8 s late and `unsynced`, so live outputs lacked it and the rest of its GOP.

## Cause
After 8 s of silence `ingest` ends its run, and flushes what it holds. For the first bug that is half a bundle, whose B-frames are still in the encoder. For the second, the flush also makes the smoother forget its last time, which it needs to place a lone picture. That was only read, and does not explain all 8 s.

## What was tried
No fix has been attempted. Keeping half a bundle back would leave it unsaved for as long as the still lasts, so the files would have to reorder across two runs instead.

## Test
`b_frames_before_a_long_still_are_out_of_order` and `lone_picture_between_long_stills_breaks_its_gop`, in `tests/known_issues`. Both are still open.
