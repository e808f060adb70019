# A dead encoder's last picture held up its standby

## Found by
A model that tried a show day.

## How it showed
Of eight killed encoders, two froze for 1.27 to 1.43 s with a GOP of 1 s. A standby's keyframe 0.25 to 0.45 s after the last picture was passed over.

## Cause
`ingest` lets go of its last picture after a pause of 200 ms. The stores took that for the source's return, and the pause for its habit, so they called it silent only 230 ms later.

## Fix
It takes two bundles to end a silence.

## Test
`AirWatch.ADeadEncodersLastPictureDoesNotEndItsSilence`.

## Cost
A standby can take over one frame after a hiccup has ended, which costs no picture.
