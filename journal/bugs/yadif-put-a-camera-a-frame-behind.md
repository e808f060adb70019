# In OBS, Yadif put a camera a frame behind the others

## Found by
A model that tested the connectors.

## How it showed
With Yadif on one of two genlocked cameras, none of 240 frames showed equal numbers.

## Cause
OBS's Yadif takes a bottom field from the picture before the newest.

## Fix
At each tick, a deinterlaced source is given both of its pictures. For a bottom field, Yadif gets the current one in the place of the earlier. The distance of their stamps chooses the field in the modes of double rate. That also keeps an old picture out of a deinterlacer after a cut.

## Test
`test_every_deinterlacer_shows_the_same_exposure` in `tests/switcher/test_cuts.py`.

## What was tried
Giving such a source its pictures a frame early was not built. They are decoded only milliseconds ahead, so every other camera would have had to wait a frame.

## Cost
OBS copies two pictures at each tick for a deinterlaced source. It rests on how OBS 29 deinterlaces, which the test checks.
