# An agent that had stalled never heard that a spare had its name

## Found by

A model that checked a record of the core against the promises.

## How it showed

After a stall of 3 to 5 s, two agents had one camera on air, in 7 of 25 stalls. When the spare stopped, live outputs got 0 of 900 frames.

## Cause

A store said `superseded` only in answer to a Claim. It gives a name away after 2 s of silence, and a link outlasts that, so the agent had no cause to claim again.

## Fix

A store remembers the run that it granted to each slot, and says `superseded` unasked once it knows of a later tenure.

## Test

`CameraNames.AnAgentWhoseLinkOutlastsItsStallIsToldThatASpareHasItsName`.

## What was tried

Answering the next Put was considered. A camera that shows a still sends none, so the store looks at each tick instead.

## Cost

One comparison for each slot at each commit. No format changes.
