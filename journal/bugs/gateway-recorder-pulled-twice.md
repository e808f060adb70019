# A gateway pulled cameras twice for a recorder that trailed

## Found by

A model that tested the libraries and the gateway.

## How it showed

A recorder waited for a camera of 0.2 fps. Its other camera, which a live client also had, crossed the network twice.

## Cause

The gateway kept a shared frame for 1.5 s.

## Fix

It keeps frames that a recorder has yet to ask for, while that recorder is within about 6.5 s of the newest.

## Test

None now. Its test went with the sharing of frames with recorders: only live outputs share a camera, by a relay inside the gateway.

## What was tried

A longer life for every frame was rejected, for the memory that it would cost every gateway.

## Cost

Up to 7 s of the shared cameras in memory. A recorder that is further behind still pulls its own.
