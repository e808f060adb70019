# With over 1,024 spooled and running cameras, an agent saved nothing

## Found by

A model that tested saving.

## How it showed

An agent with 600 cameras found 600 others in its spool. Every node hung up on it, at each new connection.

## Cause

The spool's cameras were given slots without the limit that encoders' cameras have, and a store fails the whole link at 1,024.

## Fix

A link has 2,048 slots. Half are for cameras that encoders open, and half for those that are only in the spool. Further ones of those wait their turn, and count as unsaved.

## Test

`SpoolTest.ItMayHoldMoreCamerasThanALinkTakes`.

## What was tried

Sharing 1,024 was weighed. Either the spool would turn away a running camera, or a full machine would never send its spool.

## Cost

Nodes must be upgraded too for this case to work.
