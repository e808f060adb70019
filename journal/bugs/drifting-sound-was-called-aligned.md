# Sound whose stamps drifted went out as aligned, without limit, if its camera had a picture

## Found by
A model that tested the clients.

## How it showed
Sound that counted samples from a source 0.5% slow was still live after 43 s, and 215 ms wrong. The same sound alone was taken off the air after 4 s.

## Cause
Only the first track of sound alone was checked against its arrival. Any other track borrowed that one's verdict, or the picture's.

## Fix
Each track has its own check (`SoundDrift`). A muxer holds sound for its pictures, so the check counts only when most frames did not come at once with a later picture.
This bounds the error, but not to a group's window: while the muxer holds the sound, its drift leaves no trace in the stream. In the case above it is found at 140 ms. With a declared delay, sound still takes the picture's verdict.

## Test
`SoundDrift.*` and `test_pauses.test_sound_that_drifts_beside_a_picture_is_not_aligned`.

## What was tried
Ages alone would take good sound off the air whenever the picture's encoder became 8 ms slower. The order of arrival tells the two apart only once they differ by a frame of sound, so that much more is allowed beside a picture.
The rest is open. `Twins.SoundThatDriftsAndSoundThatKeepsTimeBehindASlowerPicture` shows that both give the same stream at the same moments, so only refusing all such sound would end it.

## Cost
None for sound that keeps time.
