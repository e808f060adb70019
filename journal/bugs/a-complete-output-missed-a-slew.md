# A complete output missed a slew

## Found by
`sim --explore --edges`, seed 85001292.

## How it showed
A complete output came back from a cut of 26 s, and its first groups had a time of day 1.4 ms from a live output's.

## Cause
The conductor had begun to slew the time of day during the cut. Views and frames come over different links, which dial again each at its own pace. The stores' links came up first, so the output dated its backlog by the old view.

## Fix
An inventory already names its node's view. The reader hands over no fetched frame until its own view is as new as the one that each member named first on its present link.
Later inventories do not count, or an output whose views always come a little late would never go on.

## Test
The scenario `complete-output-misses-a-slew`. The race is narrow: over 300 other seeds of such shows did not meet it.

## Cost
After a link comes up, frames wait for the view. Groups that have only gaps do not, so those can still have the old view's time of day.
