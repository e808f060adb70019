# A flushing seek froze every framealignsrc

## Found by
A model that tested the connectors.

## How it showed
After a seek in another branch, a source gave nothing for as long as the pipeline had been running.

## Cause
Running time starts again at such a seek, and the source's counts of pictures and samples only went forward.

## Fix
They start again when running time goes back.

## Test
`test_pictures_and_sound_go_on_after_a_flushing_seek` in `tests/switcher/test_source_pictures.py`.

## What was tried
With a queue before a sink that keeps time, the buffers that were already queued still wait for their old stamps. Flushing the source's own branch would end that, but would also flush any muxer and file in it.

## Cost
None.
