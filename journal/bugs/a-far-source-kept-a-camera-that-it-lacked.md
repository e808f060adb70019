# A far source kept a camera that it lacked

**Found by** `takeover-as-all-nodes-die`.

**How it showed.** An output 52 ms away added a camera, whose usual node had a full disk and no longer got it. Two timely frames were `missed`.

**Cause.** The output fetched the first frames from another node, but kept its source, and gave that a new chance for each later frame. It changes only to a node that is no slower, and all waits under 40 ms counted as equal. From further away, a few microseconds decided.

**Fix.** The 40 ms count from the source's distance.

**Cost.** Far outputs also move cameras for load a little more readily. 120 explored shows on bad paths pass as before.
