# A displaced backlog came after its output had left

## Found by
Explorer seed 82200241, with `--standbys`.

## How it showed
A live output added and dropped a camera while its first source was cut off. It had every exposure from the standby, but no gap named the first source's frames of that time, which were saved later.

## Cause
Stores told a new reader only of runs that were known to reach into its subscription.

## Fix
They also tell of a displaced run that is not final, and relays repeat that to later readers. The output names it `superseded`.

## Test
`scenario.output-leaves-before-a-displaced-source-returns`.

## Cost
While the displaced machine stays silent, each output that joins gets one such gap, which also names frames from before it joined. A run that the machine begins while it is cut off is known to nobody, and gets none.
