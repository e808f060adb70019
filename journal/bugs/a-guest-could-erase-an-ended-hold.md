# A guest's key could erase an ended recording's losses

## Found by
A model that tested narrow keys read it in the code.

## How it showed
It was not run on real processes. Any output's key could overwrite a hold that was not open, or take a version so high that no other could follow.

## Cause
Only open holds had their key checked, and that check let `cam?` cover `cam*`.

## Fix
Every hold that `finish` judges is checked, by what the patterns stand for. A version can rise by at most 2^32 at a time.

## Test
`Desk.AGuestCanNeitherEraseAnEndedHoldNorUseUpAHoldsVersions`.

## Cost
None.
