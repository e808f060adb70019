# A gateway's groups of assumed frames were fit to use for a day

## Found by

A model that tested the libraries and the gateway.

## How it showed

A live client that stalled for 5 s played 96 frames that were up to 6.4 s old.

## Cause

Only members counted towards the shelf life.

## Fix

Any frame that is sent with the seal counts.

## Test

`LiveAssumedFrames.GrowTooOldAtAGatewayLikeAnyOthers`.

## Cost

None.
