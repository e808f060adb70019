# A replay skipped the frames of a machine that had not heard of a jump

## Found by

A model that tested replays, on real processes.

## How it showed

All nodes restarted while a machine was cut off. A replay that kept unaligned frames and started later in that cut named 8 s of that machine's frames, and was not given them.

## Cause

Stores start a reader by the frames' instants. That machine's were of the earlier era, and so lower by the length of the jump.

## Fix

A store notes how far each camera's frames of each era reach. If an earlier era's reach the reader's start, less the measured jumps since, a complete reader starts there.

## Test

`Blackout.AReplayThatStartsAfterAJumpIsGivenTheFramesOfAMachineThatHadNotHeardOfIt`.

## What was tried

These were dropped on paper. Starting every replay earlier would slow each clip after any restart. An instant's last bits tell its era only if the frame is aligned, and a hole in the log's times may be a still picture.

## Cost

The note is only in memory, so the bug returns for frames whose holders have both restarted again since they were saved.
