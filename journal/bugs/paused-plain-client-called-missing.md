# A plain client that paused before its Goodbye was called missing

## Found by

A model that tested the libraries and the gateway.

## How it showed

A recorder spent 2 s closing its files, and then said Goodbye. Status listed it as missing.

## Cause

The gateway ends the output of a client that takes no group for 1 s, and only an output could say goodbye.

## Fix

The session keeps that output's last report, and two links to nodes in its name. At a Goodbye, a new Watch or a resume, it sends the report again as a goodbye.

## Test

`StalledClient.IsNotMissedAfterItsGoodbye`.

## What was tried

Saying goodbye as the rest begins was rejected, since a client that hangs must be missed. A new output for the goodbye would not do: status goes by instance. The report was first sent on the gateway's own links, but a node files it under the instance of the link's Hello.

## Cost

Two control links for each stalled client.
