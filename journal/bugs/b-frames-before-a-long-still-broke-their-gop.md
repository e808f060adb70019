# B-frames before a long still broke their GOP at a complete output

## Found by
What was left of [their order in files](b-frames-before-a-long-still-are-out-of-order.md).

## How it showed
After about half of a screen's stills of over 8 s, a complete output named up to three pictures `unsynced`, and the rest of their GOP `awaiting_keyframe`.

## Cause
The still ends a run between a P-frame and its B-frames. Those open the next run. Instants never go back, so the agent gives them the P-frame's and calls them `unsynced`, and any such frame broke the picture.
They were also due 1 ms before that P-frame, as guessed times are, so their run did not count as following on.

Curing only that passed in virtual time and changed nothing with x264 and `ingest`. There the P-frame itself was `unsynced`: without its B-frames, its stamp looks late by whole periods, and a flush doubts every such stamp.

## Fix
If the stream reorders, a flush calls stamps that keep to the camera's periods `assumed`, with the hole as their error. They may still be late, so they are not aligned.

A B-frame behind that one, a *straggler*, shows in its header: its time is known, and is wholly before its instant. It is due just after that instant. If it opens a run that goes on from all that the decoder has, it is handed over as an `assumed` frame is: in a gap, in `to_decode`, and with the picture intact. Nothing that is stored changed.

An agent forgot an idle camera after a minute, and its last instant with it. It now remembers one whose encoder still holds frames. The test's still of 90 s found that.

Putting them in groups was rejected. Their instants would have to go back within a camera's log, which every store and reader relies on.

## Test
`Stragglers.AreDecodedAndSoIsTheRestOfTheirGop`, at outputs that follow the present and in a replay, and `HeldStill.APictureThatALongStillPartsFromItsBFramesIsNotDoubted`.

With x264, three B-frames and real processes, a replay had these of 210 pictures in groups, by where the still fell:

| Pictures in the encoder | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- |
| Without the change to `ingest` | 85 | 210 | 81 | 81 |
| With the whole fix | 206 | 210 | 208 | 206 |

## Cost
Up to four pictures still join no group.

## An agent that starts in the still
It did not know the P-frame's instant, and gave the B-frames their own. They were then due before the run that they follow had ended, so the GOP broke as before.

The library now tells each agent the greatest PTS that it has sent, as `sent_through`. If a run's first frame is shown before that, a new agent keeps its instants after any that the picture can have had, so the B-frames are stragglers again.
Handing back the instant itself would be exact. But it would add eight bytes to the answer for every frame, and an instant from before a wipe of the nodes could lie in the future.

`Stragglers.SoTheyAreIfTheAgentRestartsInTheStill` is the test. At 240 fps the next picture may find no instant either, since the agent allows half a window for its predecessor's choice.
