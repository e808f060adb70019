# RTMP hung up on a still picture, and refused a restarted encoder

## Found by
A model that tested the clients and connectors.

## How it showed
A screen with no sound stood still for 12 s. `ingest` closed the connection, ffmpeg ended, and the camera never returned. An encoder whose machine had lost power was refused for 8 s after it was back, and ffmpeg gives up at the first refusal.

## Cause
libavformat stops listening once it has a caller, and a timeout on reading was the only way back to listening. That timeout was too short for a still and too long for a restart.

## Fix
The next call is awaited on another thread all along, and replaces a connection that has been silent for 1 s, as with SRT. Reading has no timeout, and TCP's keepalive finds a machine that has gone.

## Test
`tests/media/test_rtmp_silence.py`.

## What was tried
Owning the port and handing libavformat the socket is not possible in its version 5.1. Its timeout cannot be changed once the connection is open, so the handshake is timed from outside.

## Cost
One more thread.
