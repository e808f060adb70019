# The agent took its own wait for a dropped frame

## Found by
A check from outside, over real packets, with an output at 300 ms.

## How it showed
One or two cameras of 48 lost up to 0.9 s as `late`, at every such output alike, with or without a fault. They anchored once a second, and their encoders jittered by 10 ms.

## Cause
A frame that comes three quarters of a period later than usual may follow a drop, so it waits for the next anchor. The agent went by when it read the frame, and it reads only every 10 ms, or 20 while frames have time to spare.
The simulator's agents read at once, so it never showed there.

## Fix
The library says when it handed each frame over, and the agent goes by that for up to 50 ms. An encoder that does not say, and whose PTS may count frames, keeps the agent at 10 ms.

## Test
`WrongStamps.AWaitInTheAgentsSocketIsNoSignOfADrop`. With a flapping node, lossy outputs, and deaths under loss, that check withheld 40, 32 and 194 frames before, on five cores. It withheld none in five runs after, on six.
Their freezes were 55 to 74 ms, where a bare timer woke up to 56 ms late.

## Cost
None. We did not trace those cameras frame by frame, so their own jitter may have had a part.

## Faster cameras
At 120 fps, three quarters of a period is 6 ms, so even that wait of 10 ms passed for a drop. `scripts/conformance overlap` and `limits`, with seed 40417, lost a punctual encoder's last three or four frames that way.
An agent now reads at once while such an encoder has over 66 fps. That costs it about a quarter more CPU, by [an earlier measurement](../when-input-may-not-gather.md). `WrongStamps.AFastEncoderThatDoesNotSay…` tests only that it asks to. A wait for a core can still pass for a drop.
