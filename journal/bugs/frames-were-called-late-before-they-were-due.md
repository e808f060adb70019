# Frames were called late before they were due

**How it showed.** `far-narrow-link-through-other-faults` failed, passed and failed again as unrelated changes moved its draws. Two B-frames that were saved over 120 ms before they were due got a `late` gap at an output 100 ms away.

**Cause.** The output had part of a bundle. When the first frame that it had fell due, it gave up the whole bundle and called all of it late, though the rest was not due for up to three more periods. Nobody could know yet whether those would be late.

| Label for the frames that are not yet due | Seeds of 64 with a false reason | Verdict |
| --- | --- | --- |
| `late`, as before | 5 | False |
| `missed` | 12 | The checker rightly wants a node to have been out of reach. It would have needed a new excuse. |
| `awaiting_keyframe` | 2 | **Chosen.** It is what they are called when the bundle is whole and its first frame was missed. |

Our first idea was to widen the checker's margin by the output's distance. That would have hidden the cause. The two seeds that remain were not traced.
