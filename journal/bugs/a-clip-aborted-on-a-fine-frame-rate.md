# `clip` aborted on a pause in a camera whose rate had a large numerator

## Found by
A model that tested the media commands.

## How it showed
An encoder stated 30 fps as 1000000000/33333333, and was away for 4 s. libavformat aborted on `next_dts <= 0x7fffffff`.

## Cause
The rate's numerator was the track's timescale, so a sample could last only 2.1 s. That rate was also taken for drop-frame.

## Fix
A file states the nearest rate whose numerator is at most 240,000. Pictures are placed by the time of day, so nothing drifts.

## Test
`CameraFileWriter.APauseFitsAFileWhateverNumbersStateTheRate`.

## What was tried
Nothing else.

## Cost
Such a camera's file from the last release goes on in a new part.
