# A camera that was added again pushed out an earlier one

## Found by

A model that tested the libraries and the gateway.

## How it showed

On a link with room for two cameras, one that had been dropped and added again played, and one that was on air before it was shed.

## Cause

Cameras of equal importance were ranked by their number, which is the order of their first subscription.

## Fix

They are ranked by the start of their latest subscription, and then by number. A cursor carries that start.

## Test

`Ranking.ACameraThatIsAddedAgainIsTheLastNamed`.

## What was tried

The time of activation was rejected. It starts afresh with a cursor, and with an addition of a camera that the output already has.

## Cost

Cameras that begin in one group still rank by their first subscription.
