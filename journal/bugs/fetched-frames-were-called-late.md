# Frames that an output had fetched were called late

**Found by** a model that overloaded rings that could not grow.

**How it showed.** A complete output was further behind than its rings, with a node down. Among 1,400 `unavailable` frames, 8 were `late`, though they had been saved within milliseconds.

**Cause.** It fetches the first frame behind a hole, to learn where the hole ends. The rings then overwrote that frame too, and the next listing had one longer hole. The output hurried to that hole's end, past the frame in its hand.

**Fix.** A hole is split at each entry that is in hand, and no earlier stretch ends after that entry's time. The split alone left 3 of the 8, whose frame was the first after its hole.

With real processes and reads of 30 ms, replays still called 815 frames `late`. No node that answered had those when the replay hurried past them, but a fetch or a repair brought them a moment later. A run now remembers how far it was passed for the nodes' sake, and calls such frames `unavailable`. That left 147, which lay just behind a hole whose times were loose, so it counts all that is saved behind the hole too.

One more run called a single frame `source_ended` in mid-take. A hole had ended inside a bundle, and had taken its reference, which is shown last. Such a frame now has that hole's reason.

**Test.** `RunSupply.*`, and `rings-overwrite-frames-that-are-in-hand.toml` and `replays-hurry-past-frames-that-then-turn-up.toml` in `tests/scenarios`. The check from outside also took `unavailable` for a breach where the frame had left the history and a node was down.

**Cost.** None.
