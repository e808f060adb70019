# Turning the cameras off hid a machine from `finish`

**Found by** a model that tested the operator's tools.

**How it showed.** A capture machine was cut off from its start, so its whole show was in its spool. The operator ended the show as the manual says, with `off = true` and a reload. `finish` said safe.

**Cause.** Only the show file can tell of a machine that no node has heard. Both the file's roll and `finish --show` left out cameras that were off.

**Fix.** A file whose cameras are all off is a show that has ended, and expects all their machines. The status does not warn when such a machine is then stopped.

**Test.** `Roll.KeepsTheMachinesOfAShowThatHasEnded`, which cannot be built without the fix. The tester's script is the proof on real processes.

**Tried.** Expecting the machine of every camera that is off would break the documented use of `off` to retire one. So a machine whose cameras are off while others stay on still counts as retired.

**Cost.** A camera or machine that was retired before the show is expected again at its end, and takes `finish --without`, unless its block is deleted.
