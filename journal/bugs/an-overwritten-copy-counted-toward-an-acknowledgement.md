# An overwritten copy counted toward an acknowledgement

## Found by

A model that tested saving.

## How it showed

Two nodes could not save for longer than the third one's ring lasted. When they worked again, 1,638 of 4,510 frames were acknowledged with one copy, though two rings had room.

## Cause

An agent counted a store's "saved" for as long as that connection lasted. The store never took it back.

## Fix

A Receipt now names what the store has overwritten, found damaged, or lost with its disk. The agent sends those frames to other stores. It goes back to the one that forgot them only for the second copy.

## Test

`DiskFaultsTest.ACopyThatWasOverwrittenDoesNotCountTowardAnAcknowledgement`.

## What was tried

The agent could have guessed from the store's horizon. But a backlog is older than the horizon from the moment that it is saved, so it would be sent for ever. So would a frame that went straight back to the only working store.

## Cost

A Receipt has one more list, with a range for each camera whenever a segment is reused.
