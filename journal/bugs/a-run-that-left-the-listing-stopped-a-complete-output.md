# A run that left the listing stopped a complete output for good

## Found by

The scenario `forgotten-run-is-listed-with-a-later-end`, once the datagram lane had changed its timing.

## How it showed

A complete output gave its first 1.5 s, and then nothing for seven minutes, though every node and machine answered.

## Cause

The output had fetched half a bundle of a run whose rest was `unconfirmed`. The stores then showed that the whole run was from before the subscription, so the reader stopped listing it. A supply with entries in hand keeps its last listing, and no patience runs while entries are unconfirmed. So it waited for an answer that nobody would give.

## Fix

A run that the reader has passed over, and of which nothing has left, is used up. Any other run that leaves the listing loses its `unconfirmed` marks, and so is waited for only one patience.

## Test

`UnlistedInABundle.*`.

## What was tried

The first guess was that dozens of takes each got a whole patience in turn. Printing the lanes showed just one, which never changed.

## Cost

None.
