# A slightly wrong PES length lost a whole camera

## How it showed
A model sent two streams that break the standard, but that ffmpeg decodes whole. One stated its keyframes 3 bytes too long, and the other filled each last packet with 0xFF after its payload. None of 180 pictures was recorded from either, and the log blamed the parameter sets.

## Cause
libavformat calls a PES packet corrupt if its length is wrong at all, and every such packet was dropped. That check matters, since over bare UDP it alone shows a loss of exactly sixteen packets.

## Fix
A packet that is short by less than one transport packet cannot be such a loss, so it is taken if its sender is seen to have ended it. Filling is moved into the adaptation field, where the standard has it, before the demuxer sees it. A packet with other bytes past its length is still dropped, and the log now says why.

The first try trimmed the filling after the demuxer, and gave no picture: libavformat cuts such a packet in two.

## Test and cost
`Transport.APesLengthThatIsALittleWrongLosesNoPicture`, and `ButOneThatSixteenLostPacketsWouldExplainIsALoss`. A picture that is stated too long waits for the next to begin, as one with no length does.
