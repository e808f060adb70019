# Ended holds were forgotten by their number alone

## Found by
A model that followed up a review of the design.

## How it showed
After 1,080 other crashes, `finish` forgot a crashed output and said safe. After 1,500 replays, holds that had ended came back as open.

## Cause
Beyond 1,024 ended holds a node forgot some, settled or not. A released hold could go before the agents heard of its end, and they then planted it again.

## Fix
Only a hold that `finish` would pass is cut down, to a released one. Released holds are dated, and go oldest first, once every open source has been heard since. At most 8,192 are kept. A closed source is likewise kept while a hold lacks any of its frames.

## Test
`Desk.AHoldThatFinishWouldNotPassIsNeverForgotten` and `Desk.ReleasedHoldsAreForgottenOldestFirstAndOnlyOnceEachAgentHasBeenTold`.

## Cost
A key with 8,192 unsettled holds gets no more until they are given up.
