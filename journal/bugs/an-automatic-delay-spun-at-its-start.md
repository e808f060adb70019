# An output with an automatic delay spun at its start

**Found by** exploring with `--edges`, seed 41039012, which used up its events.

**Cause.** Such an output listens for 400 ms, and a tick then chooses its delay. It asked to be woken 50 ms after that time. If the tick came later still, it asked again and again for a time that had passed, and kept a core busy until the tick.

**Fix.** It waits at least a millisecond. The show takes 1.2 million events in place of 14.6.

**Test.** `scenario.automatic-delay-does-not-spin`, which failed before.
