# A long still cut its last picture in two

## Found by

A model that tested the clients and connectors.

## How it showed

With ffmpeg's `rtp_mpegts` and a silent still of 10 s, 101 recorded pictures were garbled, with no gap for them.

## Cause

A sender that fills its datagrams keeps the end of its last picture. After 8 s of silence `ingest` ended the demuxer, which handed over the start as a whole picture. The next one skipped the rest, and no counter showed a loss.

## Fix

If the picture's last packet is not padded, the run ends but the demuxer goes on.

## Test

`Still.APictureWhoseEndWaitsInItsSenderComesWhole`.

## What was tried

Noting a loss when the rest comes was dropped on paper: the short picture would already be saved, and the GOP lost.

## Cost

One whole picture in 184 fills its last packet. If it has no length either, it waits for the next picture, and is lost if its encoder restarts first.
