# A doubled datagram could be taken for new data, and cost a picture

## Found by
`Transport.RepacketisedReorderedAndDoubledStreamsComeThroughWhole`, in five of six runs after the other media tests, and in none of 60 by itself. Its encoded streams differ between the two.

## How it showed
A stream that had lost nothing lacked one picture, and the next was marked as following a loss.

## Cause
So that a steady tone gets through, a datagram that equals a recent one is kept if its counter follows on and it is at the same place in its frame. A true double that comes 16 packets later can meet both conditions. Nothing checked that the two frames were alike. And though a frame's start has a stamp, which proves a double, only the datagram's first packet was looked at.

## Fix
A repeated datagram is kept only if the eight bytes before it are the same too, and none of its packets starts a frame.

## Test
`TsCleaner.DropsADoubleThatHoldsTheStartOfAFrame` and `TsCleaner.DropsADoubleThatLandsInADifferentFrame`.

## What was tried
Repeating the failing test by itself never showed it. Looking for a frame's start was not enough: the double in that test held none.

## Cost
None.
