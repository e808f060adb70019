# An encoder's jitter hid a dropped frame

## Found by

A model that tested the watch for dropped frames.

## How it showed

An encoder whose delay varied by a period dropped a frame while its PTS counted on. Its frames were in the wrong groups until the next anchor.

## Cause

The watch was off for any encoder that often came most of a period late.

## Fix

For such an encoder, a frame is suspect if it is later than all but one in 32 of the last 256. It is held, as a steady encoder's is, until a quick frame or an anchor comes.
With jitter of more than a period, the first frames after a drop can still look usual. The watch stays off if late frames come in long streaks, where a false alarm would hold them for long.

## Test

`WrongStamps.NorDoesOneOfAnEncoderWhoseDelayVariesByAPeriod`.

## Cost

About one frame in 32 of such an encoder waits for the next quick one, usually for a period.
