# Frames whose stamps had stopped went out as aligned

## Found by

A model that tested time.

## How it showed

A camera's PTS stopped between two anchors. Its next four or five frames were released inside one window, and a live output went back 62.5 ms in true time.

## Cause

The stamper only asked for an instant after the last, and a window has room for several.

## Fix

A frame that repeats the stamp before it is doubted, as is one that a muxer has pushed on by a single tick.

## Test

`WrongStamps.StampsThatStopTimeOnlyTheirFirstFrame` and `StampsThatCrawlOnByOneTickDoTheSame`.

## What was tried

Doubting every step much shorter than the period would have refused cameras that send faster than they declare.

## Cost

None.
