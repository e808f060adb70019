# After a flushing seek, a mix ran ahead and then stood still

## Found by
CI, on a host that stalled: `test_a_mix_goes_on_after_a_flushing_seek_of_its_other_input` took 8.4 s.

## How it showed
After a seek through a `compositor`, the camera was out of the mix for as long as the pipeline had run.

## Cause
A mixer passes a seek to its inputs in turn, and running time starts again only once the last has flushed. `framealignsrc` went on straight after its own flush, so if another input took a few milliseconds longer, it gave the mixer a picture with an old stamp. The mixer then had a buffer on every input, and made all frames up to that stamp at once. The look that flushes such a buffer came up to 50 ms later.

## Fix
The source stamps nothing while a mixer downstream has stopped its thread, which it starts again just after running time has.
Its own flush also waits for that, and never overlaps the seek's. A mixer goes on only if each input's last flush has the seek's number, so the two could have stopped it for good. That was only read.

## Test
`test_a_mix_does_not_run_ahead_while_its_other_input_is_slow_to_seek`, which holds the other input's seek up for 250 ms. Without the fix, the mix was 4.4 s ahead of the clock at the first seek.
On four cores with four busy loops, all stalled for up to 300 ms every 2 s, the test that CI refused failed 3 times in 24 before, by 9 to 10 s. Afterwards all six tests of seeks passed 20 times in 20.

## What was weighed
A drain query also waits for the mixer, but passes on to sinks that may be waiting for their first buffer.

## Cost
A walk along the source's branch for each buffer.
