# A hiccup cost a take its first or last frames

## Found by
`scripts/conformance --seed 90417 limits`, after [the watch for drops was made stricter](drops-hid-at-the-edges-of-a-take.md).

## How it showed
An encoder that anchors once a second and does not state `pts_is_a_clock` had its last frame `unsynced` at every output. Its first frames were `late` at an output with a delay of 500 ms.

## Cause
Real jitter, which the encoder's own record shows. The camera has 50 Mbit/s at 60 fps, and both frames were its large keyframes. The order of B-frames played no part, since delays are measured from the DTS.

- The first frame left 17 ms behind, and the second on time. A gain of three quarters of a period passed for catching up, so every frame waited for an anchor.
- The last frame left 12 ms behind, and the close came with it. Anywhere else the next frame clears such a one. Here nothing could.

## Fix
A hiccup is under 50 ms, and is over at once. What the frames of a take's first 50 ms gain, up to 50 ms, is no catching up. Frames that are still gaining wait for the next, which shows whether it was more: believing them at once misplaced one in `AHiddenDropJustAfterTheStartMisplacesNoFrame`.
At a close, late frames are believed if they came together and none was 50 ms late.
Two late frames at the usual pace are still evidence of a drop. So is a longer stall, in which a camera's buffers may well overflow.

## Test
The `Hiccup` tests in `tests/capture/wrong_stamps_test.cpp`, of which seven failed before. `NorDoesOneJustBeforeAClose` and `NorDoesOneInAStallThatACloseEnds` guard the limits.

## What cannot be had
A drop just before the very last frame is the twin of a hiccup (`ADropBeforeTheVeryLastFrameLooksLikeAHiccup`), and so is one within a hiccup at the start. Either both are believed or neither. The last release believed both, and its programs must keep working, so they are part of the assumption.

## Cost
One named duration, which is a judgement: three times the longest hiccup in that record. A drop that hides in such a hiccup misplaces the take's last frames, or its first until the next anchor. A slower start or end is still doubted.

## The label
Those frames were still called `measured`, which claims a stamp from before the encoder. They have only a count since one. None of these options was built but the last, since each of the first two had already failed in some form.

| Option | Verdict |
| --- | --- |
| Wait for the next anchor, or call them `assumed` | No group is wrong. But every steady encoder with over a period of delay loses its first second at a short delay, and a hiccup costs a take its last frames. |
| Wait only while no live output needs them | The default delay would be safe. But each take's first 700 ms would die with its agent, where they are now saved at once. |
| Widen the bound to the frame's arrival | It is true, but a member with a bound of 70 ms breaks what the last release's programs were told of groups |
| **Call them `declared`** | They rest on the encoder's word, as a declared delay does. No frame waits or leaves a group. |

The rule is the same throughout a take, since an encoder that becomes quicker can hide a drop anywhere. A counted frame is `measured` only if an anchor has reached it, or if it is too young to follow a drop. So `measured` now needs no assumption about drops, and both twins check that.
The groups of such a drop are still wrong. A key with a fair-play delay counts from the agent for these frames, which is the safe side.

## Why it is still a known issue
We weighed it again. It meets three of the four terms for an assumption: there are twins, the label is true, and it was checked. The default is not safe, and a safe one must hold every counted frame until the next anchor.
That adds up to a second to every encoder that follows the last release's manual. Doubting only a take's last frames would not empty the row, and would cost healthy takes their ends. So the row stays, and both twins now have a test that is expected to fail.
