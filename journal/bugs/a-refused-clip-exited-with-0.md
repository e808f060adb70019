# A clip that S3 had refused exited with 0

## Found by
`archive.test_s3.test_a_failed_request_is_repeated_or_is_an_error`, once, under sanitizers on a busy machine. It had passed in the ordinary build.

## Cause
By reading. A refused frame had just been given a further state: it is `pending` for one round, until the stores have been asked again, so that overwritten frames are `expired` and not `unavailable`. `clip` looked only for `unavailable` frames, at the one moment when its patience ran out. An archive's refusals are forgotten and met again, so that moment could fall in such a round. The clip was short, with a warning and its rows in `gaps.csv`, but it exited with 0.

## Fix
A clip that is not whole also counts frames whose standing is being confirmed, both when it decides to look again and in its verdict.

## Test
The same test, which hits that round only by chance. `clip` needs a real host, so it has none in virtual time.

## Cost
A clip that is short anyway can take a second longer.
