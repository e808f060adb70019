# Frames that an output had fetched were called late

**Found by** a model that overloaded rings that could not grow.

**How it showed.** A complete output was further behind than its rings, with a node down. Among 1,400 `unavailable` frames, 8 were `late`, though they had been saved within milliseconds.

**Cause.** It fetches the first frame behind a hole, to learn where the hole ends. The rings then overwrote that frame too, and the next listing had one longer hole. The output hurried to that hole's end, past the frame in its hand.

**Fix.** A hole is split at each entry that is in hand, and no earlier stretch ends after that entry's time. The split alone left 3 of the 8, whose frame was the first after its hole.

**Test.** `tests/scenarios/rings-overwrite-frames-that-are-in-hand.toml`.

**Cost.** None.
