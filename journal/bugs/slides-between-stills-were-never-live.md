# Short changes between stills were never live

## Found by
A model that tested the clients.

## How it showed
With a declared delay, a slide between two stills of 10 s was `unsynced`, and recorded 10 s early. With wall-clock stamps, changes of 0.2 s every 3 s were all held until they were `late`.

## Cause
Both the smoother and the fit decided only when a frame came, and wanted more frames than a slide has. A still of 10 s also threw the fit away.

## Fix
Both decide in the pause too. The fit keeps its line through a still, for as long as its doubt is small. The smoother vouches for stamps that keep to the camera's periods and have no burst. What neither can vouch for leaves after 1.5 s, with its best guess.

## Test
`DeclaredDelay.ASlideBetweenLongStillsIsVouchedForOrAssumedAtOnce` and `StampSmoother.AShortChangeLeavesInTheStillAfterItUnlessItsStampsAreLate`.

## What was tried
Giving up on every frame that is held in a pause would cost a stalled encoder the frames that catch up afterwards.
Putting a late last frame on its period gave wrong times after a step of the phase, and for good to a camera so slow that it pauses between any two frames. A model that tested it found that. The rule is gone, and a pause now takes two periods (`Retimer.ThePausesOfASlowCameraHideNoStepOfItsPhase`).

## Cost
One picture alone cannot show whether it is late, once the clocks have drifted apart. It was at first `unsynced`, which left the old slide on every live output. It is now `assumed`, with a bound that covers an encoder which hung for the whole still. So is a first picture that is stamped late by less than a period.
The smoother also tries the period that it has measured, so a source that is 300 ppm slow stays aligned through a still of 12 s.
