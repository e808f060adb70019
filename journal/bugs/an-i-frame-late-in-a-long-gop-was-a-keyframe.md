# An I-frame late in a long GOP was taken for a keyframe

## Found by
A model that read the connectors' code.

## How it showed
In a test with GOPs of 200 frames, an I-frame 150 frames in was called a keyframe. Later frames may refer back past such a frame.

## Cause
After 120 frames with no marked keyframe, the encoder was taken to mark none.

## Fix
An encoder that has shown its GOP must also go two of those without a mark. In its first GOP, whose length is not known yet, that takes 360 frames.

## Test
`Framing.AnIFrameLateInALongGopIsNoKeyframe`.

## Cost
An encoder that marks only some of its keyframes, every 60 to 360 frames, and repeats no SPS at the others, is joined only at the marked ones. One that marks only its very first has no further keyframe for 360 frames.
