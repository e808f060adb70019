# A renamed recording's old name was missed for good

**Found by** a model that tested the operator's tools.

**How it showed.** A show's recording was renamed while a machine was silent. The files were whole, but status called the old name silent, and `finish` waited for it.

**Cause.** A recorder that stopped short of its end said no goodbye, so that status would miss it. The new name then took over its folder and its hold, and nothing ever answered for the old one.

**Fix.** A show's recorder says goodbye whenever the nodes have its hold, which tells status and `finish` what it lacks.

**Test.** `test_nor_does_it_leave_its_old_name_missing_if_a_machine_is_silent` in `test_show_recordings.py`, and the tester's script.

**Cost.** None.
