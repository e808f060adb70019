# A replaced recording ran on while its disk was unmounted

**Found by** a model that tested the operator's tools.

**How it showed.** A recording lost its disk and was given a new `to`. When the disk was back, the old folder got a second copy of the show up to then.

**Cause.** The recorder noted its end only in its folder, and took the present once it could.

**Fix.** It remembers when it was retired while it waits for the disk, and ends there.

**Test.** `test_a_take_that_is_replaced_while_its_disk_is_unmounted_ends_then` in `test_show_recordings.py`, and the tester's script.

**Also considered.** Ending its hold at that moment too. If the recorder then died and the recording was turned on again with its disk still away, the nodes would keep nothing for it and `finish` would pass.

**Cost.** Until the disk is back or the recording is given up, the nodes still keep the later show for it, and `finish` counts that. If its gateway restarts meanwhile, it ends when the disk is back.
