# An RTMP sender got on air without the stream key

## Found by

A model that tested the guards.

## How it showed

A sender connected to `rtmp://HOST:PORT/live/secret`, left out the `publish` command, which carries the key, and sent video. About 280 frames went out live in 10 s.

## Cause

libavformat's listener takes any caller, and only logs a key that differs from its own. `ingest` took the absence of that complaint for the right key. A path of one part was never checked.

## Fix

libavformat now listens at a path that is nobody's, so it logs every key and application name that it is given. `ingest` admits a caller only if it has seen the right one.

## Test

`tests/media/test_rtmp_key.py`.

## What was tried

libavformat has no option that reports the caller's path, so the log remains the only source. If a later version rewords that line, every caller is refused, and the tests show it.

## Cost

With a path of one part, such as `/live`, an encoder must now use that name.
