# A gateway gave up the hold of a client that stalled before its first group

## Found by

A model that tested the libraries and the gateway.

## How it showed

A complete client waited 170 s before its first Ready, and frames 86 to 1,944 had expired.

## Cause

Until a seal had gone out, the hold ended with its author. Putting the client to rest closed that author.

## Fix

The hold outlasts its author from the moment that the client stalls. If the client leaves with no cursor, the gateway releases it.

## Test

`StalledRecorder.IsHeldForFromItsWatch`.

## What was tried

Doing so from every Watch was rejected: each crash of a gateway would then strand the holds of clients that had only just begun.

## Cost

If the gateway crashes during such a stall, the hold stays until an operator gives it up.
