# A recording by pattern lacked the start of a camera that turned up late

## Found by
Two models, one that tested the media commands and one the operator's tools.

## How it showed
A camera began while its machine was cut off for 20 s, and its file lacked 420 of 973 pictures. After a full restart in which a camera's two nodes booted 15 s late, a continued recording got 16 of its 436. Neither had a row for them.

## Cause
The recorder held back 4.5 s for new cameras to be listed, and subscribed to each from wherever it had got to. Frames before that were not owed.

## Fix
The checkpoint keeps, for each name or pattern, when it was first selected. A camera is subscribed from then, however late it is found, and what the output has passed comes as late frames.
A recording that began in the past does not call itself complete while two members have never listed their cameras.

## Test
`test_a_pattern_takes_a_camera_that_turns_up_late_from_its_first_frame`.

## What was tried
Holding the recording while two nodes are down would not help a machine that is cut off, and would let the other cameras' history run out.

## Cost
`record.state` has more fields at its end, which the last release ignores. With two nodes that never answer, Ctrl-C on a continued recording by pattern takes 15 s and fails.
