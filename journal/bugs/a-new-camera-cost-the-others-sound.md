# When a camera started, `serve` dropped other cameras' sound

## Found by
A model that tested the clients.

## How it showed
Each of three late cameras cost a quiet track one or two frames.

## Cause
New tables need a new muxer, and the old one still held small frames of sound.

## Fix
The old muxer is finished first.

## Test
`TsMuxer.NewTablesCostNoSound`.

## What was tried
Nothing else.

## Cost
None.
