# A still was refused if its stream went on with other packets

## Found by

A model that tested the clients and connectors.

## How it showed

A screen stood still for 5 s in a stream of two programs. `ingest` said that there was no program 1, and saved none of the next 100 pictures.

## Cause

Only a packet of the camera's own tracks showed that the stream was understood. Three seconds of other bytes were taken for a stream of the wrong kind.

## Fix

Once the program has been read, any valid packet will do, until the tables drop it.

## Test

`Still.TablesThatGoOnAreNoReasonToRefuseTheStream`, and `ButBytesOfAnotherKindAre`.

## What was tried

Never refusing a stream that was once understood was dropped on paper. An encoder that is swapped for a wrong one would get no error.

## Cost

None.
