# A declared delay gave wrong times with `rtp_mpegts`, and on a path that stayed slower

## Found by
A model that measured capture times.

## How it showed
Most frames of ffmpeg's `rtp_mpegts` came a period or two after its quickest. After 10 s on a slower path, frames were aligned again, wrong by the whole step.

## Cause
RTP's senders fill each datagram, so a picture's end waits for the next picture. And any lasting step was taken for frames that the camera had dropped.

## Fix
Over RTP, a picture whose end shares a datagram with what follows has arrived with its datagram before, unless the stream is stuffed. A lasting step is a drop only if the stamps may count frames, and it is whole periods or over 1.5 s. Otherwise frames are `unsynced` until the delay is back.

## Test
`Transport.APictureWhoseEndWaitsForAFullDatagramHasArrivedWithItsRest` and `DeclaredDelay.APathThatStaysSlowerIsAGapUntilItRecovers`.

## What was tried
Ignoring the arrivals of pictures that waited would leave one in seven, too few to follow the line. Subtracting the step would be wrong for a camera whose phase has moved.
Two parts are open. A path that slows by whole periods is the twin of a hidden drop (`Twins.APathThatSlowsByWholePeriodsAndADropThatTheStampsHide`). Pictures that a muxer holds for sound are as they were.

## Cost
A camera whose delay grows for good, or whose phase moves under stamps that count, is off air until its encoder restarts. A delay that was measured for `rtp_mpegts` should be measured again.
