# A returning rack got both copies

**Found by** exploring with `--racks`, seed 41019009: two frames were acknowledged with both copies in one rack, while another rack worked.

**Cause.** With one rack left, an agent saves on two of its hosts. A store counts as good from the moment that its link opens, but the agent looked again at how far apart copies could be only at its next tick.
For up to 50 ms, a camera whose first two stores were both in the returning rack sent its frames only there.

**Fix.** A new link raises the distance that copies need before any frame is routed to it. It does not restart the 5 s wait for another rack, or a rack that keeps connecting but cannot save would stop all saving.

**Test.** `rack-returns-while-one-saves-alone`, which failed before.

**Cost.** If the new store cannot save after all, acknowledgements wait for one tick.

## Two more seeds with the same breach

| Seed | Cause | Fix | Test, which failed before |
| --- | --- | --- | --- |
| 41096093 | A machine was paused for 5 s while one rack was dead and another's disks were slow. Its agent counted the pause toward its wait, and settled for one rack as it woke, when both worked again. | A pause does not count. | `agent-pauses-while-one-rack-saves` |
| 41082031 | The checker was wrong. A write was under way as its node was killed, and reached the disk. The node read that copy back, but the checker heard only of finished writes. | It also hears of the parts of a torn write that reach the disk. | `copy-is-written-as-its-rack-is-killed` |
