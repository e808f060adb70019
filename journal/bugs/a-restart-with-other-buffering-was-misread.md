# An encoder's restart with other buffering was misread

## Found by
A model that tested the two pages.

## How it showed
With less buffering, the status said that it "stalled". With more, its late frames were counted on the short event of its absence, and the event about buffering began 6 s late.

## Cause
The worst age of the last 3 s was compared with the new run's usual age. A freeze kept its first cause for good. A problem just after a silence is put off for 5 s, and was then dated from there.

## Fix
Ages are forgotten when the usual age changes. A freeze that outlasts a silence passes to its camera's buffering. A problem that was put off is dated from its first sighting.

## Test
`BlameTest.AnEncoderThatRestartsWithLessBufferingHasNotStalled` and `BlameTest.LateFramesOfAnEncoderThatComesBackWithMoreBufferingGoToThat`.

## Cost
None.
