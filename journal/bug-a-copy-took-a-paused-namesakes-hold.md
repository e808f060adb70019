# A copy took a paused namesake's hold

## Found by
A model that tested the libraries.

## How it showed
An output began from a copy of a paused one's cursor, under the same name. The nodes then kept nothing for the first.

## Cause
The nodes hung up on a silent author, and could not tell a paused one from one that had lost power.

## Fix
A paused process's kernel still acknowledges. A node keeps such an author's link, and when a newcomer claims the hold, it sends the author a word and says whether that was acknowledged. The newcomer then takes a hold of its own.

A namesake that is cut off gives the nodes the same observations as one that has lost power, and still passes its hold on. So does a gateway's client, since its session can outlive it.

## Test
`KeptForAnOutput.ItsOwnHoldThoughANamesakeStartsFromItsCursorWhileItIsPaused`, and `OneHoldThoughItResumesElsewhereTheMomentThatItLosesPower` for the other side.

## Cost
Within 15 s of a power loss, a resumed output's first word to the nodes comes up to 0.75 s later. Its frames do not wait. A hung output that is killed only after its successor has begun leaves its hold open, until `finish --without`.
