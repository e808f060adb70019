# An RTSP password of over 40 characters never worked

## Found by
A model that tested the clients and connectors.

## How it showed
With 48 letters in `--passphrase-file`, `ingest` got 401 for ever, while ffmpeg played the camera.

## Cause
Every letter was written as three, and libavformat keeps 127 bytes of a login.

## Fix
Only what an address cannot hold is escaped, and a login that is still too long is refused with the limit.

## Test
`Endpoint.KeepsPasswordsAndKeysOutOfItsName`.

## What was tried
Nothing else.

## Cost
None.
