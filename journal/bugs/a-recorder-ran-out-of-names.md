# `record` died when a show passed 1,820 cameras

## Found by
A model that tested the clients.

## How it showed
A recording by pattern exited with "an output has at most 16384 cameras".

## Cause
It asked each camera for its picture and eight tracks of sound.

## Fix
Cameras after the first 512 are asked for one track, and for others once a node lists them.

## Test
`Feed.ThousandsOfCamerasFitOneOutput`.

## What was tried
Asking only for listed sound would make every camera's first sound a late find.

## Cost
The limit is about 6,400 cameras. A recording of over 512 named cameras stays 5 s behind, as a pattern does.
