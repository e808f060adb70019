# Two links passed for two nodes

**Found by** reading, where second networks met a fix that was made without them.

**How it showed.** A machine with two networks was cut off together with one node. Its frames after 75 s were `unsynced`, as in [the bug with one network](a-lone-node-took-unsynced-frames.md).

**Cause.** The agent counted its links that were up, and has two to each node. So did its choice of the history's edge, its test of whether two stores can pass copies on, and its test of whether two are busy.

**Fix.** All four ask `MemberLinks::one_to_each_node`.

**Test.** `LongCutOnTwoNetworks.TwoLinksToANodeThatIsCutOffWithItAreNotTwoNodes`. The other three have no test of their own.

**Cost.** Four small allocations in each of an agent's ticks.
