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

## A failed attempt at the namesake that is cut off
A newcomer took a hold of its own whenever the last author was not seen to end. `copy_takes_a_cut_off_namesakes_hold` then passed. But an output that resumes after a power loss, and a client that moves to another gateway, each left a hold that nobody would end, so the rings grew and `finish` waited. Three tests failed, and it was taken back.

No rule can serve both. `OneHoldThoughItResumesElsewhereTheMomentThatItLosesPower` and the disabled test before it differ only in whether the first computer is off or cut off, and either way it sends nothing. Only the user knows, and says so by giving a copy another name. It was [fixed later](../proof-of-an-end.md) by taking the safe side, with proofs for the usual cases.
