# A restarted SRT encoder was not read for 5 s

## Found by
A model that tested the media commands.

## How it showed
An encoder was killed and started again at once. Its first four GOPs were not live. A second encoder was never turned away either.

## Cause
`ingest` looked for callers with a fresh epoll and no wait. libsrt 1.5.1 does not report a caller that was queued before that.

## Fix
It calls `accept`, which does not block.

## Test
`test_a_second_srt_caller_is_heard_while_the_first_is_connected`.

## What was tried
Nothing else.

## Cost
None.
