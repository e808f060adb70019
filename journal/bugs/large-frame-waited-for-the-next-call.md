# A large frame stayed in the publisher until the encoder's next call

## Found by

A model that tested the clients.

## How it showed

A stills camera sent 20 MiB every 2 s. Only 1 to 5 of 8 pictures were live, and the rest were blamed on the source.

## Cause

`send` writes for 5 ms and queues the rest. The library worked only inside its calls, so nothing wrote until the next one.

## Fix

If a call of the C interface leaves bytes queued, a thread writes them. It ends when they have gone, or when the next call begins, so the publisher still has one user at a time.

## Test

`PublisherTest.ALargeFrameLeavesWithoutAnotherCall`.

## What was tried

Writing for as long as the agent keeps reading was weighed. It breaks the 5 ms, and fails whenever the agent misses its turn on a busy machine.

## Cost

A thread is started for each call that leaves bytes queued. There is none while frames fit the socket.
