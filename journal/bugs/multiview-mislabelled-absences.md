# The multiview showed old pictures as live, and mislabelled outages and expiry

## Found by
A model that tested the multiview in a browser.

## How it showed
- Going back to live showed keyframes that were minutes old, with no label, for up to 170 ms.
- A timecode inside an outage gave "Catching up" over another picture, or "Not in sync", with that picture's timecode as the wall's.
- A slow replay that the history overtook said "Waiting for a keyframe", and a step then jumped a minute.

## Cause
A reel dated an absence from its own start, and not from the camera's last frame, and noted it only some periods later. It gave the whole absence the reason of the last gap, though one group of a replay can close minutes. The page kept any picture that it had, and moved each cue up to the oldest history.

## Fix
An absence starts where the lead-in ends, at once. Gaps explain only as much as their frames cover, and expiry outranks the wait for a keyframe. The page drops a picture from after the moment, shows the absence's time of day, and stays where the history has overtaken it.

## Test
`ViewerTest.AnOldKeyframeIsLabelledAtOnceFromItsOwnEnd`, `AReplayTellsAnOutageFromTheGapAtItsEndAndExpiryFromTheWaitAfterIt`, `test_a_replay_keeps_its_place_without_an_edge_and_behind_the_history`, and the end of `test_z_a_camera_that_dies_is_labelled_and_stops_no_other`.

## What was tried
Taking only a reel's first group for its lead-in left a late camera unlabelled in 2 of 12 browser tests: its lead-in comes in parts. `ALateCamerasLabelFollowsEachPartOfItsLeadIn` has that case. No script had repeated the first and the third symptom, so those two are shown only by these tests.

## Cost
None.
