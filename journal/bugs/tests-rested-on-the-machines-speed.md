# Five tests rested on the machine's speed

**Found by** CI, on d6b07ca1 and 7e132232. Its logs were not kept, so a model that reviewed the tests read the causes from their code. None of the failures was repeated.

| Test | Likely cause | Change |
| --- | --- | --- |
| `explore.from_seed_1` | A show had the same CPU time under sanitizers, which are 4.6 times slower | A budget of events, which no machine or build changes. The CPU limit stays for slow handlers: as it was in a Release build, and five times that under sanitizers. |
| A deleted or truncated ring | Its second wait matched the first node's line in the history. The replay had 8 s for everything. | It waits for this node's error, and reads the replay until it has every frame. |
| The large clip | A lossless encoder had to keep real time, and the sound had 3 s to start | One second is encoded first, and looped. The clip is cut 6 s after the sound is on air. |
| The installed examples | Nothing waited for the subscribers, and their logs were read once | It compiles before the cluster starts, and waits for the outputs and their lines. |
| The revoked node | The conductor came from one look, and two sleeps stood for states | It waits for a conductor, a first frame and each restarted node, and then checks throughout the 4 s. |

In 202 drawn shows on a busy machine, the most was 1.5 million events and 6.6 s of CPU, at a mean of 382,000 events a second. So the old limit was worth about 11 million events, and 19,000 more for each camera-second. The budget is 5 million and 10,000.

Events alone would be looser. Seed 3100119 with `--recordings` ran out of CPU time at 19e255a8 inside handlers: its profile was led by the allocator and the simulated disk's reads.

A failing Python test now prints its processes' exit codes, the status, the free disk, and the machine's pressure and stolen time. `.ci/run` stops at once with under 10 GB free. That figure is from the rings' sizes, and is no measured peak.

**Tests:** `EventBudget.EndsAShowThatNeedsMoreAndNoOther` and tests/operations/test_diagnosis.py. The product is unchanged.
