# The plugins washed out monochrome cameras, squeezed anamorphic ones, and hid interlacing

## Found by
A model that tested the connectors.

## How it showed
Monochrome HEVC showed black as 16 and white as 235. OBS showed 1440x1080 at 4:3. `framealignsrc ! deinterlace` left pictures combed.

## Cause
libswscale took grey for full range, and compressed it. OBS's frames have no field for an aspect. Pictures are taken from the decoder before it marks their fields, and the source never passed such marks on.

## Fix
Conversions keep the range. For OBS, a track's thread scales to square pixels. H.264's parser gives the order of fields, and the source then has `interlace-mode=mixed` and marks each buffer. A compositor refuses pads that differ in that, so a source that leads to one with no deinterlacer stays as it was.

## Test
`PictureFormats.*`, and `test_interlaced_pictures_say_so_except_to_a_compositor` in `tests/switcher/test_source_pictures.py`.

## Cost
An anamorphic camera costs OBS's machine a scaling of each picture. A scene that stretched one by hand needs its transform reset.
