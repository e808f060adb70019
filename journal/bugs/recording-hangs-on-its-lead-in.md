# A recording hung on the frames before its start

## Found by

Models that tested the clients, the media commands and the operator's tools, each by itself.

## How it showed

With x264's default GOP of 250 frames, 2 of 12 `record` processes wrote nothing and 6 of 12 clips said that the history had no pictures. In the seconds after a node's
death, 9 of 12 recorders hung with a GOP of one second. Adding such a camera to a running recorder stopped all its others. Status showed no problem.

## Cause

A complete output with `instant_picture` sealed nothing while a frame from before its start was on offer. It fetched nothing once 128 entries were in hand, and only a seal takes
entries out of hand. A long GOP filled the hand by itself. After a node's death, so did repair: a store offers each old frame that it is given.

## Fix

Entries from before an unannounced start do not count against the limit. Once a keyframe from before the start is in hand, offers of anything earlier are forgotten, and nothing earlier is
given to the decoder. The wait for the stores' word on the lead-in now counts answers to this subscription, from enough stores to include a holder. It used to count any answer on the link, so a camera
that was added later could begin before its store had named the frames on its disk.

## Test

`CompleteOutput.StartsDeepInsideALongGop`, `AddsACameraDeepInsideALongGop` and `StartsWhileRepairCopiesOldFrames`.

## What was tried

Two fixes were dropped on paper. A higher limit fails, since repair offers the whole history. Having the store offer nothing before its own last keyframe fails at the store that matters: one that
has just taken over holds nothing from before the start, so it has no such keyframe. Only the reader sees all the holders.

## Cost

An output holds each camera's whole lead-in, of up to 1,200 frames, until its first group. With two of a camera's stores silent and no keyframe in hand, its start waits up to 10 s for them.

That limit later cost a still screen with a long GOP its first pictures, though its frames are tiny. What it guards is memory, so a ledger reader now takes up to 18,000 frames while they are under 128 MB, and 1,200 of any size.
A live output keeps the old limit, since it must fetch its lead-in beside frames that have a deadline.
