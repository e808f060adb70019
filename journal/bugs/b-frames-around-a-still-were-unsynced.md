# B-frames around a long still were `unsynced`

## Found by
A model that compared the sink before and after it began to share `ingest`'s tracks.

## How it showed
After a pause of 7 s, up to 18 frames of a camera with B-frames were `unsynced`. The earlier sink had that for one frame, after 10 s.

## Cause
The first picture after a still may be decoded before B-frames from before it. The agent took a PTS that was 10 s past its DTS for a stray. `ingest` avoided that by moving the DTS up, so the next ones went back.

## Fix
The DTS stays true. The agent believes such a frame if its DTS follows on and its PTS is a possible capture time.

## Test
`Publication.BFramesThatAnEncoderHoldsThroughAStillKeepTheirTimes`, and `ABundleThatSpansALongStillHasNoStray` in `tests/capture`.

## Cost
None.
