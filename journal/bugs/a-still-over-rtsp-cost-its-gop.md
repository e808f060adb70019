# A still over RTSP cost the rest of its GOP

## Found by
A model that read the fix for [silent stills](a-silent-still-cost-the-rest-of-its-gop.md).

## How it showed
After 5 s of silence `ingest` hung up and called again, so nothing had the pictures up to the next keyframe. The last picture before any pause also waited for the next.

## Cause
A still and a dead session look the same. And libavformat does not pass on the marker that ends a picture.

## Fix
The second call is made beside the first, and takes over only if it brings packets that the first does not. A picture's end is told by the sizes of its packets, as for MPEG-TS.

## Test
`test_a_still_over_rtsp_costs_no_picture`. `test_an_rtsp_session_that_hangs_is_soon_replaced` guards the other case.

## What was tried
A longer timeout with TCP's own probes would leave a camera whose session has hung off air for as long. libavformat sends no keep-alive while no packet comes, so servers end a still of over a minute, and that is open. So is the held picture, if it has several slices.
At first a call had 5 s in all, where each answer had had that long, and a model that tested it found that a slow relay never played. A call that times out now doubles the next one's time, up to 20 s (`test_an_rtsp_camera_may_be_slow_over_each_answer`).

## Cost
A camera that hangs, and refuses a second session meanwhile, returns after 60 s and not 6. One that has restarted returns a second later than it did.
