# A returning rack got both copies

**Found by** exploring with `--racks`, seed 41019009: two frames were acknowledged with both copies in one rack, while another rack worked.

**Cause.** With one rack left, an agent saves on two of its hosts. A store counts as good from the moment that its link opens, but the agent looked again at how far apart copies could be only at its next tick.
For up to 50 ms, a camera whose first two stores were both in the returning rack sent its frames only there.

**Fix.** A new link raises the distance that copies need before any frame is routed to it. It does not restart the 5 s wait for another rack, or a rack that keeps connecting but cannot save would stop all saving.

**Test.** `rack-returns-while-one-saves-alone`, which failed before.

**Cost.** If the new store cannot save after all, acknowledgements wait for one tick.
