# After a flushing seek, a mix ran ahead and then stood still

## Found by
CI, on a host that stalled: `test_a_mix_goes_on_after_a_flushing_seek_of_its_other_input` took 8.4 s.

## How it showed
After a seek through a `compositor`, the camera was out of the mix for as long as the pipeline had run.

## Cause
A mixer passes a seek to its inputs in turn, and running time starts again only once the last has flushed. `framealignsrc` went on straight after its own flush, so if another input took a few milliseconds longer, it gave the mixer a picture with an old stamp. The mixer then had a buffer on every input, and made all frames up to that stamp at once. The look that flushes such a buffer came up to 50 ms later.

## Fix
From a seek's flush on, a probe at the mixer's input drops buffers while the mixer's thread is stopped, and any that are ahead of the clock. It goes with the first that it lets through.
It also keeps the source's own flush out. A mixer goes on only if each input's last flush has the seek's number, so the two could have stopped it for good. That was only read.

## Test
`test_a_mix_does_not_run_ahead_while_its_other_input_is_slow_to_seek`, which holds the other input's seek up for 250 ms. Without the fix, the mix was 4.4 s ahead of the clock at the first seek.
On four cores with four busy loops, all stalled for up to 300 ms every 2 s, the test that CI refused failed 3 times in 24 before, by 9 to 10 s. Afterwards all eight tests of seeks passed 20 times in 20.

## What was tried
The first fix had the source wait while any mixer downstream was stopped. A model that tested it put a closed valve before one mixer, which then never ends its seek, and every branch stood still. `test_a_mixer_that_never_ends_its_seek_holds_up_no_other_branch` has that case.
A drain query would also wait for the mixer, but passes on to sinks that may be waiting for their first buffer.

## Cost
None.
