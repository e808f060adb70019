# A spare that was turned down put off a link's renewal

**Found by** a trace of `lan_turns_far_and_lossy`.

**How it showed.** An output's round trip stepped to 100 ms with 5% loss. It knew after 0.5 s that its links starved, but dialed new connections only after 1.3 s, when it had shed five cameras of eight.

**Cause.** The step first looks like a cut, so the link dials a spare, and turns it down as the sign of a mere queue. Renewals were limited to one a second by the time of any dialing, that one included.

**Fix.** Only a renewal puts off the next. Pictures freeze for over 2 s in 11 of 24 seeds, where they did in 23. At 60 ms and 1%, 15 of 60 seeds fail, where 20 did.

**Test.** `PairedLinks.APathThatGrowsInOneStepIsRenewedAtOnce`.

**Still open.** Every seed at 100 ms withholds some frames. See [what else was tried](../withheld-frames-that-stay.md).
