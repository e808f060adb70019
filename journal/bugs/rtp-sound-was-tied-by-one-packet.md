# RTP sound was out of step, or went off air for good

## Found by
A model that tested the connectors.

## How it showed
With no sender reports, sound played 0.3 s early. After a restart of the picture's encoder, it never came back. Beside a buffering encoder, it went off air after 3 s for a drift that it did not have.

## Cause
With no reports, the tracks' first arrivals tied them. With reports, the offset only slewed, even once the picture counted from another zero. And sound passed as held only if it came just before a picture, where ffmpeg's RTP sends it just after.

## Fix
A guessed tie makes the sound `unsynced`, with its reason. The tie is made afresh for a new source of pictures, and when later reports of both tracks bear out an offset that is over 40 ms away. A step of the sender's clock heals before that. Where each track has its own port, sound that follows a picture at once counts as held.

## Test
`RtpTie.*` and `RtpSound.ThatFollowsItsPicturesHasNotDriftedButLateSoundHas`.

## What was tried
Counting sound after a picture as held in MPEG-TS too would hide true drift: there, a muxer sends the picture that waited just before the late sound.

## Cost
Sound over RTP or RTSP is live only from the first reports on, and never from a sender that has none.
