# B-frames awaited a keyframe that they did not need

## Found by
The check from outside, on too few cores. It was traced by reading, and not repeated there.

## How it showed
A gap of two frames said `awaiting_keyframe`, though every earlier frame of their GOP was released.

## Cause
A store can send a reference's header without its payload, which another then sends. Its two B-frames fall due first. They were named for lacking it, and it still came in time for its own instant. A frame that lacked only its own payload got that reason too, as did the rest of a bundle that was not whole.

## Fix
The reason needs a reference that is lost for good. The other cases are `missed`.

## Test
`CameraRelease.BFramesWhoseReferenceComesAfterThem…`.

## Cost
None.
