# `keep_unaligned` gave up a backlog of an earlier era

## Found by

A real show with rapid blackouts, in which `finish` failed.

## How it showed

An output with `keep_unaligned` named 808 frames `unavailable` a second after the nodes had restarted, though it promises to give every frame.

## Cause

It gave up a hole at once if the hole's times were before its subscription. A machine that has missed a jump stamps its frames 10 s early, so those times show nothing, and the merge rightly still owed the frames.

## Fix

Such an output keeps a hole of a run that it has entered, or that began in an earlier era. It leaves the hole behind and goes on, as for any other backlog.

## Test

The last two cases of `MissedJump`.

## Cost

One flag for each run. The output also fetches a backlog of an earlier era that is truly from before its subscription, and gives it as unaligned.
