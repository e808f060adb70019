# The last picture before a still was held until it ended

## Found by
A model that tested the clients.

## How it showed
A slide of over 64 KB stood for 3 s. Live outputs showed the picture before it, and then waited for a keyframe.

## Cause
libavformat holds a PES packet with no length until the next begins. With a declared delay, a picture that came a little late also waited for a later one to vouch for it.

## Fix
An empty PES packet follows one that ended in padding 100 ms ago. In a pause, a picture that is late by less than a period needs no later one.

## Test
`Transport.APictureWithNoLengthDoesNotWaitOutAStill` and `DeclaredDelay.ASlowPictureBeforeAStillLeavesUnlessItMayFollowADrop`.

## What was tried
The first cure alone changed nothing, since a large picture is always a little late. Ending a packet at once would move the arrivals of muxers that pad each slice.

## Cost
A picture that fills its last packet exactly, one in 184, is still held. So is one that is a period late under stamps that may count frames.
