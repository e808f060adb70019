# SRT dropped the last latency of each take

## Found by

A model that tested the clients and connectors.

## How it showed

At a latency of 500 ms, the last 15 pictures were never saved. At the default it was 1 to 4.

## Cause

Once the peer has closed, libsrt fails a read if no packet is due yet, though it still holds some. `ingest` ended at the first failure.

## Fix

It reads on while the socket holds packets, for at most the latency.

## Test

`test_pictures_that_wait_out_srts_latency_when_the_encoder_hangs_up_are_saved`: 93 of 120 before, and 120 now.

## What was tried

The first test passed without the fix. Its ffmpeg muxed straight to SRT, and probably left without saying goodbye, so the connection outlasted its packets.

## Cost

With `--srt-call`, the next call can come one latency later.
