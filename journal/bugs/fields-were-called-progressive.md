# Fields were called progressive

## How it showed
HEVC codes each field as a picture, so switchers showed such a camera at half its height. A compositor with no deinterlacer got combed pictures that were called progressive.

## What was weighed
Marking a lone field as interlaced would have a deinterlacer split it again. Refusing such a camera would take it off the air. Weaving two fields would hold one back, and halve the rate.

## Fix
A lone field becomes a progressive picture of the full height, with its lines in their places and the others interpolated. So does the first field of a picture for a compositor. HEVC frames whose SPS says that they are interlaced are marked so.

## Test
`PictureFormats.EachFieldOfHevcIsAWholePictureWithItsLinesInPlace` and `AnInterlacedPictureIsMadeProgressiveFromItsFirstField`.

## Cost
One pass over each such picture. A compositor with no deinterlacer gets half the vertical detail. Every HEVC picture's header is parsed once more.
