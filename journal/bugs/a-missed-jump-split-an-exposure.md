# A missed jump split an exposure

## Found by
A real run, in one frame of 3,291, and then `MissedJump`, which moves the jump through a frame's period.

## Cause
An agent puts an exposure in the new era if its instant there is after the jump. That instant may be 4.15 ms from the capture, so an output admitted the former era's frames until 4.15 ms after the jump.
A machine that was cut off knew of no jump, and put every exposure in the former era. One in those 4.15 ms was admitted in both, which is a quarter of a period at 60 fps.

## Options
| Way | Why not |
| --- | --- |
| Admit the former era only until 4.15 ms *before* the jump | Every camera that was in touch could lose a frame at every jump |
| Move the agents' limit | Their frames overlap by a window wherever it is |
| The output works out which instant the new era would have given | It needs that era's beats, which a replay after a second jump lacks |
| The output looks at the camera's next frame | A group would wait for a later one |
| **The agent says whether it had heard of the jump** | Chosen |

That is the last bit of `capture`, which is one nanosecond. We first wrote that a header had no room left, but the kind's byte has four spare bits. Release e21027e4 refuses a header that sets one, so they cannot serve during an upgrade. A frame that says no is `unsynced` if its interval comes within a window of the jump, as all its later frames are. Frames with no basis are an earlier release's, and are judged as before.

## Test
`MissedJump.SplitsNoExposure`, at ten places of the jump.

## Cost
A machine that misses a jump has at most one more `unsynced` frame of each camera at 60 fps.
