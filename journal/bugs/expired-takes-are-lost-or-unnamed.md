# Expired takes were called lost, or not named

## Found by

Models that tested saving.

## How it showed

A replay from before the history called whole takes `lost` that had expired. After the nodes had been restarted in turn, it gave them no gap at all.

## Cause

The shortcut that passes from one run to the next always said `lost`. And stores know of the runs that they have overwritten only until they restart.

## Fix

That shortcut looks at the horizon too. An output that is behind the horizon, at two stores that have started since its place, gives a `lost` gap of run 0.

## Test

`BetweenTakes.TakesThatHaveLeftTheHistoryAreCalledExpired` and `ThoseThatRestartedStoresHaveForgottenGetAGapOfRunZero`.

## What was tried

Nothing else.

## Cost

A replay from before the nodes' first start gets that gap too, once their rings have wrapped.
