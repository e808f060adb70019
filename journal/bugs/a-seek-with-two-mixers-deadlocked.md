# A seek deadlocked when one source fed two mixers

## Found by
A model that tested the fixes of seeks.

## How it showed
A flushing seek never returned: always in a pause, and about once in 50 while playing.

## Cause
Each mixer's seek flushes both. One that then has the seek's number on every input passes the flush on, and waits for its thread. The source kept the flush from that mixer's sink, which was holding the thread.

## Fix
Behind a mixer, a seek's flush is kept only from encoders, muxers and files.

## Test
`test_two_mixers_of_one_source_go_on_after_a_seek_in_a_pause`. A run of 200 seeks, a third of them in a pause, also went on each time.

## What was left
By reading, a paused mixer whose thread is held in a file's sink could still wait in that way. It was not tried.

## Cost
None.
