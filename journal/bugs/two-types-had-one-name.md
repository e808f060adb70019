# Two types had one name

**Found by** a model that built earlier releases without optimization, to test what they stored. In four of them no camera came on air. The agent of 32c2a7a, which we traced, aborted with `free(): invalid pointer`.

**Cause.** The agent and the router's messages each had a `framealign::Route`. Each one's implicit constructor is an inline function of the same name, and the linker keeps only one of those, with no warning.
Optimized builds inlined the calls, and so worked. That pair had since been renamed, but a scan of the source found two more: `MisdatedRuns`, in the node and in complete outputs, and `media::Scan`.
The optimized program did contain one `~MisdatedRuns`, so a compiler that chose not to inline the other would have corrupted the heap. No failure is known to have come from it.

**Fix.** One of each pair is renamed.

**Test.** `Layers.test_no_two_types_have_one_name` scans the source, and failed for both pairs. GCC's `-Wodr` needs link-time optimization of the whole program, so it was not used.

**A wrong guess.** The first symptom was only a camera that never became aligned, and we suspected the test machine. The agent's crash was in its log, which the test's summary had left out. [An earlier try](../a-manual-for-a-crew.md#old-data) had met the same abort, and worked around it without tracing it.
