# Buffers that were on their way at a flushing seek froze framealignsrc

## Found by
The first fix of flushing seeks left the case with a queue open. Its own test then failed now and then, with no queue.

## How it showed
After a seek, a branch stood still for as long as the pipeline had run. A seek through a `compositor` stopped the mix for good.

## Cause
A buffer that was stamped before running time began again reached its sink afterwards, and the sink waited for that stamp. A mixer that passes on a flushing seek waits for a flush from each input, and the source refused the seek.

## Fix
A timer on the system clock compares running time with the latest stamp. If that is ahead, the source flushes the ways to its mixers and timed sinks. Probes keep the flush from encoders, muxers and files. A seeking mixer gets its flush.

## Test
The tests of seeks in `tests/switcher/test_source_pictures.py`.

## What was tried
A `change_state` hook is never called: a bin hands out the base time, and skips elements that are playing already. The source's own thread cannot look, since it is the one that waits.
Flushing only through `gst_element_send_event` hung if an EOS came right after the seek, because its sender holds the state lock until the source's thread is free.

## Cost
A look every 50 ms for each source. A file loses what was in a queue that it shares with a screen at such a seek.
