# The GStreamer recipe did not name a package that it needs

## Found by
A model that followed the manual.

## How it showed
The first pipeline of `docs/switchers.md` failed with `no element "timeoverlay"`.

## Cause
Debian has that element in `gstreamer1.0-x`.

## Fix
The page names it.

## Test
Both pipelines were run by hand, as written.

## Cost
None.
