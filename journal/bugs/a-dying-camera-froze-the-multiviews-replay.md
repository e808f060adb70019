# An encoder's death froze every tile of a replay

## Found by
A model that tested the two pages.

## How it showed
At the death of an encoder with B-frames, all tiles stood still and skipped 18 frames.

## Cause
The page flushed a decoder only if its feed ended in an absence. If the next take's keyframe had come already, the last pictures stayed in the decoder, and the wall waited for them.

## Fix
It also flushes before a keyframe that does not follow the last frame.

## Test
`test_a_takes_last_pictures_are_flushed_though_the_next_take_has_come` in `tests/page/test_multiview_parts.py`.

## What was tried
Five deaths on real processes, with two tiles, did not repeat the freeze before the fix or after it. So the cause rests on reading, and on the test's made-up codec.

## Cost
None.

## Later
Twelve more deaths were replayed in a browser with four full tiles, as in the first report, which had the freeze at two deaths of four. The healthy tile never stood still for over 32 ms, and skipped one picture in all.
