# A camera that was known to be 20 pictures out of step was called live

## Found by
A model that tested the connectors.

## How it showed
A camera's stamps fell behind by 10 ms a second. `ingest` added that to its bound, but OBS, GStreamer, `serve` and the router showed it with no mark.

## Cause
An `assumed` frame plays whatever its bound, and only frames that an output had placed roughly were marked.

## Fix
`RoughMark` also marks an assumed picture whose bound is over its period. The figure is rounded up to a power of two, so a growing bound is told again only when it doubles.

## Test
`RoughMark.MarksAnAssumedPictureOnceItMayBeAFrameOff`.

## Cost
None.
