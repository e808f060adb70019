# A small step back of a camera's clock left its sound late for good

## Found by
A model that tested the clients.

## How it showed
An RTSP camera set its clock back by 0.3 s. All its later sound was `late`.

## Cause
To sound that was a jump, so each frame waited for the picture's, to which so small a step is none.

## Fix
Sound waits for the picture's jump for 2 s, and then takes the timeline as it is.

## Test
`SoundTimer.SoundIsTimelyAgainAfterAStepThatIsNoJumpToThePicture`.

## What was tried
Doubting sound that steps alone would silence cameras whose first sender report lines their tracks up.

## Cost
None.
