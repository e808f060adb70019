# A dropped camera made a hold impossible

**Found by** a sweep of the simulator, with `--recordings --show-file` and seed 150900343.

**How it showed.** A recording was turned off, and later on again in the same folder, without one of its cameras. It warned that the nodes would not keep frames for it, and `finish` went on waiting for it. No frame was lost in that show, but none was being kept for it either.

**Cause.** A hold lists the frames that its folder wrote last, each range with the time from which the folder is owed that camera. A camera that no term selects has no such time, and the largest possible one stands for that. The hold's own check refuses it.

**Fix.** The hold leaves out such a camera's ranges.

**Test.** `scenario.show-resumes-a-folder-without-one-of-its-cameras`, which failed before.

**Cost.** A later folder is not told that this one has those frames, so it does not count on them.
