# A crashed run's end expired

## Found by

[A long day](../a-long-day.md), in what `finish` listed.

## How it showed

After an agent was killed, `gaps.csv` gave the rest of each of its runs as `source_ended`. Minutes later those rows said `expired`, as if the rings had overwritten frames that the recorder should have fetched.

## Cause

A listing judges the unknown rest of a run afresh, and calls it expired once the horizon has passed it. That is all that a new reader can know. The recorder knew better, and replaced its own word with that.

## Fix

The copier keeps its verdict for a run's open end, if that begins at the same entry. If more frames turn out to have existed, the range differs, and the listing's word counts.

## Test

`Copying.TheEndOfACrashedRunDoesNotExpireWhenTheRingsPassIt`. In eight more minutes of `scripts/long-day`, whose rings passed the first kill, no row said `expired`.
