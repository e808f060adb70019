# The multiview stumbled over dead cameras and quick keys

## Found by
A model that tested the two pages.

## How it showed
It refused a timecode until it had shown a picture, and took 1.5 s to pause beside a dead camera. L and J within one paint went to the history's start. A stray drop swapped tiles, and a key with no cameras got a green LIVE.

## Cause
Seeking counted only from a picture. A replay had to find out anew that the camera was dead. Going live set the position to zero until the next paint. The last dragged tile was never forgotten.

## Fix
Seeking also counts from the clock of an absence. A replay's feed takes over the live feed's silence. The position falls back to the live edge, and a drag ends.

## Test
`tests/page/test_multiview_parts.py` has the first three.

## Cost
None.
