# The checker counted a dead machine's spool

**Found by** a sweep of the simulator, with seed 2003220.

**How it showed.** A machine was cut off, lost power, and was killed for good before the power came back. A complete output rightly named its spooled frames `late`, and the checker called that `incomplete`.

**Cause.** The checker counts a spool as saved just after its agent dies, if the agent is due back. It learns of each fault only when that begins, so it did not yet know of the second one.

**Fix.** It marks the frames that it counted on a spool's word alone, and takes them back if the death that followed them turns out never to end. Acknowledged frames stay owed, and so does the spool of an agent that ran again for any time at all.

**Test.** `scenario.machine-is-killed-for-good-while-its-power-is-out`, which failed before.

**Cost.** None to the product.
