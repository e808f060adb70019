# RTMP with a message for each slice lost every picture

## Found by
A model that tested stand-ins for real devices.

## How it showed
A relay sent three slices a picture, each in a message of its own. The first third of each keyframe was recorded as a picture, and the rest were called lost packets.

## Cause
FLV says that a message is a whole frame, and we cut there. libavcodec's filter to Annex B also puts HEVC's parameter sets before every message of a keyframe, which would split it again.

## Fix
A picture over RTMP is held until the next begins, as over every other transport. In a still it leaves once it has as many slices as every picture before it. We turn lengths into start codes ourselves.

## Test
`Framing.SlicesInMessagesOfTheirOwnAreJoinedAndAStillLeavesOnlyOnceItIsWhole`.

## What was considered
Trusting a sender after a GOP of whole messages would keep the old latency. But an encoder that limits its slices' size sends small pictures whole and splits the first large one, which would then be saved damaged. That trade is `--no-hold`.

## Cost
One frame period over RTMP, unless `--no-hold` is given.
