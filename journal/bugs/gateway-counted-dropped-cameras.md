# A gateway counted the cameras that a client had dropped

## Found by

A model that tested the libraries and the gateway.

## How it showed

A client that never had more than 65 cameras was thrown out once it had named 4,096 in all.

## Cause

The limit counted every name since the Watch, those of lookups too.

## Fix

It counts the cameras that are wanted now. Once a client has dropped thousands, the gateway starts its output again from a cursor without those that are owed nothing.

## Test

`PlainClient.MayGoOnChangingItsCameras`.

## What was tried

Changing only the count would have moved the limit to the output's 16,384, with a cursor in each group that grows all the way there.

## Cost

Dropped cameras that are still owed gaps count toward 16,384. One that never existed does so for two minutes.
